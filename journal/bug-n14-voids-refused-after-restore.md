# N14: a restore from before a resync made a store refuse voids

- **Found:** by an independent tester. A void of a sale from just before the loss of the hubs got `original_expired`.
- **Cause:** the store assumed another branch whenever the history did not end at its log's position, which is also true
  if the hubs have salvaged that same log to new positions.
- **Fix:** the salvage checks that the history is a prefix of the log before it merges that log, and says so in the restart
  point's `salvaged_log_ids`.
- **Cost and limits:** if an interrupted run or another disk has already supplied some of the log's operations, the store still
  assumes another branch, and refuses those voids.
- **Test:** `IntactStoreRepairTest.saleCanBeVoidedAfterARestoreFromBeforeAnEarlierSalvage`.
