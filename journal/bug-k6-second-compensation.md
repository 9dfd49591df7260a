# K6: an overrun is compensated again after a restore

- **Found by** reading the documented limits of a restore.
- **Symptom.** The overrun gets a second id. If a later salvage brought it, its notice was also sent again, under a new key.
- **Cause.** A notice was `in_doubt` only up to the store's first epoch after the restore.
- **Fix.** From format version 3, a salvage tells the shards the earliest time of the operations that it adds. If that may precede a
  restore, the notices of the store's next epoch are `in_doubt` too, by the rule that charges already follow.
- **Cost.** The rule allows for seven days of clock error, so any salvage in the week after a restore has that effect.
- **Still open: the id.** Only the lost ledger knew it. An id of store, epoch and item would not match either: the restored shard merges the
  stores in another order and in other epochs, so it can charge the overrun to another store, or join several overruns in one. Not tried.
- **Tests.** `StockKnownIssuesTest.overrunThatALateSalvageFindsIsNotifiedOnce`, and `overrunKeepsItsCompensationIdAfterARestore`, which is
  expected to fail.
