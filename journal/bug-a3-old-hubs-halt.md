# A3: hubs of the old release halted in mid-upgrade

**Found by** an independent tester, a model.

**How it showed.** A node of 0.1.0 halted at every start after it fetched a snapshot, after a stock import, or after
`host trust`. The shard could lose its quorum.

**Cause.** A shard at version 1 wrote snapshots of version 2, and committed `IMPORT_STOCK` and `RECORD_RESTORE`.

**Fix.**

- A shard at version 1 writes snapshots of version 1.
- `RequestVersions` gives each command its version in an exhaustive `switch`, and the leader refuses one above the shard's.
- An upgraded follower could still forward such a command to an old leader, which commits anything. The router therefore wraps it
  in a kind of request that older releases refuse.
- A restore must be the first command. With a backup of version 1, the leader holds all others until it has heard each node's
  release. If one is 0.1.0, the shard resumes as on that release, and records the restore when the upgrade is complete.

A timeout in place of that wait was rejected: with hub 3 started late, the backup's pending charges would run again.

**Cost.** A stock import or a repair gets 503 while the leader runs an earlier release. A shard that is restored from a backup
of 0.1.0 serves only once all three of its nodes run.

**Tests.** `MixedReleaseTest`, and the snapshots in `Version1UpgradeTest`.
