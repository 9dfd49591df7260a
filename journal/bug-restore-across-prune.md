# A restore from shard backups on both sides of a prune

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** `audit` and `prune` failed with "was pruned during the audit". If the older shard had not merged the pruned operations,
  its balances also lacked them, and the resync exited 0.
- **Cause.** An archive deleted history as soon as every running shard had the checkpoint. A shard's backup could still lack that checkpoint,
  and even the merge, so the restored shard needed deleted operations.
- **Fix.** A run deletes only what a checkpoint has covered for seven days at every shard. Each backup younger than that has the checkpoint.
  A chain with one shard has no delay.
- **Rejected.** A repair after the restore: the older shard's sums of the deleted operations exist nowhere, so the audit could only trust its balances.
- **Cost.** With several shards, history stays seven days longer, plus the timer's interval, and a first run frees no space.
  `--deletion-delay-days 0` keeps the immediate deletion, for a full disk. `Checkpoint` has two more fields.
- **Open.** History that release 0.2.0 or that option has deleted has the old symptom, if a backup from before the deletion is restored with a later one.
  The resync now records the unmerged positions as missing, and exits 1 (`resyncFailsIfARestoredShardLacksADeletedSale`).
- **Tests.** `RestoreOutageTest.auditPassesAfterARestoreAcrossAPrune`, `prunedSaleReachesAShardWhoseBackupPrecedesItsMerge` and
  `historyIsDeletedSevenDaysAfterEveryShardHasItsCheckpoint` use the default delay. The other simulation tests use none, so they still run on deleted history.
