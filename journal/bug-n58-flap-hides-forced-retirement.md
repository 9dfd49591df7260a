# N58: a short reconnection hides a forced retirement

- **Found by** an independent tester, a model.
- **Symptom.** A store was retired by force in a cut. One report arrived, the link failed again, and the store kept selling. The ledger had
  1 of 6 sales, and the audit passed.
- **Cause.** `Session.markFenceDirectives` cleared the flag behind `awaits_final_report` when the retirement was sent.
- **Fix.** From format version 3 on, a retired session keeps the flag until the store acknowledges the retirement. A query for a pending
  retirement would need no gate, but each epoch sends the directive again, so it would also name stores that have already stopped selling.
- **Cost.** A flag that 0.2.0 cleared stays cleared.
- **Test.** `SessionTest.forcedRetirementAwaitsTheFinalReportUntilTheStoreAcknowledgesIt`.
