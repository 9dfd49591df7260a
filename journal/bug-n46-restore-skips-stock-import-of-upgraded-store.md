# N46: restore skips stock import of upgraded store

- **Found by** an independent tester, a model.
- **Symptom.** A store is upgraded from 0.1.0 after the backup, and the hubs are restored. Its stock import cannot be repeated
  before the resync, so covered sales are compensated.
- **Cause,** by reading. `Counts.acceptsImport` needs `hasStockRecords() || epoch == 0`, and the restored session gets that only
  with the resync. `restartSession` clears the flag too, so a backup between `store rebuild` and the new nodes' connection
  should do the same (not run).
- **Fix.** From format version 3, a shard accepts the rows of a replaying store whose probes show that it keeps stock records, and those of
  a store that is fenced or rebuilt. Both get all their records with their first reply. A store that stays cut off is still skipped, and named.
- **Test.** `RestoresTest.stockImportIsAcceptedForAStoreThatWasUpgradedAfterTheBackup`, and
  `RestoreKnownIssuesTest.stockImportIsAcceptedBeforeARebuiltStoreConnects`.
