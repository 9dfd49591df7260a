# Open: a restore from shard backups on both sides of a prune

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** `audit` and `prune` fail with "was pruned during the audit". If the older shard had not merged the pruned operations,
  its balances also lack them, and the resync exits 0.
- **Cause.** `ArchiveSummer` starts at the lowest checkpoint, which precedes the pruned block. `Salvage.salvageLog` assumes that every shard
  has merged the pruned operations of an intact log, and the rebuild moves the cursor past them.
- **Untried.** No fix was attempted. The resync could record a missing range from a shard's cursor to the pruned position, and so exit 1.
- **Tests.** `RestoreOutageTest.auditPassesAfterARestoreAcrossAPrune` and `prunedSaleReachesAShardWhoseBackupPrecedesItsMerge`, both expected to fail.
