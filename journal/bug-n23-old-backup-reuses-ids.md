# N23: a restore from a backup of 0.2.0 reused action ids

**Found by** an independent tester of the upgrade fixes, a model.

**How it showed.** After such a restore, a `resolve` with `If-Match` marked another, unpaid charge done, as in
[F6](bug-f6-reused-ids.md).

**Cause.** The leader recorded the restore before it had heard hub 3, and so at version 2. Only version 3 skips the lost ids.

**Fix.** The wait of [A3](bug-a3-old-hubs-halt.md) now covers every backup that is older than the nodes' release.

**Cost.** A shard that is restored from a backup of 0.2.0 serves only once all three of its nodes run.

**Test.** `MixedReleaseTest.anOlderBackupWaitsForAllNodesAndRecordsItsRestoreFirst`.
