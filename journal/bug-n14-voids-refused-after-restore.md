# N14: a restore from before a resync made a store refuse voids

- **Found:** by an independent tester. A void of a sale from just before the loss of the hubs got `original_expired`.
- **Cause:** the store assumed another branch whenever the history did not end at its log's position, which is also true
  if the hubs have salvaged that same log to new positions.
- **Fix:** the salvage checks that the history is a prefix of the log before it merges that log, and says so in the restart
  point's `salvaged_log_ids`.
- **Second fix:** after an interrupted run the history is longer than the log. `LoggedOperations` then checks that the log has each
  operation beyond the shared prefix, by identity and time (`SalvageLimitsTest.saleIsVoidableAfterAnInterruptedResync`).
- **Cost and limits:** that check reads those operations while the tills are paused. If another disk has supplied an operation that
  the log lacks, it may be from another branch, so the store refuses those voids.
- **Test:** `IntactStoreRepairTest.saleCanBeVoidedAfterARestoreFromBeforeAnEarlierSalvage`.
