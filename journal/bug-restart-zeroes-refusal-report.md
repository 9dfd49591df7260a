# A store's restart set its refusal report to 0

- **Found by** an independent tester, a model.
- **Symptom.** After a rolling restart, `/v1/refusals` went from 20 to 0 and back, with a fresh `age_ms`.
- **Cause.** A new leader sent its counts before it had read the earlier outcomes from the event log.
- **Fix.** It sends nothing until that backfill is complete. The hubs keep the previous figures, and their `age_ms` grows.
- **Cost.** The first figures after a restart come at least 10 s later. A leader that cannot read its event log sends none.
- **Test.** `RefusalStatisticsTest.reportedCountsNeverFallDuringABackfill`.
