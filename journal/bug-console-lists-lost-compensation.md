# An open console listed a compensation that a restore had lost

- **Found by** an independent tester, a model.
- **Symptom.** The table had two backorders of one overrun, and the API one.
- **Cause.** The console only appended to the table.
- **Fix.** Each refresh checks that one shard still has the compensation that was read last, and otherwise reads the list again.
- **Cost and limits.** One more small request for each refresh.
- **Tests.** `ConsoleTest.dropsCompensationsThatTheHubsHaveLost`.
