# A resync reset the refusal statistics

- **Found by** an independent tester, a model.
- **Symptom.** `/v1/refusals` went from 10 sales and 5 refusals to 0.
- **Cause.** The counts were read again from the event log only back to the restart point.
- **Fix.** They are read from all retained segments. An item that the new catalog lacks is omitted from the list of items.
- **Cost and limits.** Outcomes that only a lost disk had are still missing.
- **Tests.** `RefusalStatisticsTest.refusalsSurviveResyncs`.
