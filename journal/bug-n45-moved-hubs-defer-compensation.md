# N45: moved hubs defer compensation

- **Found by** an independent tester, a model.
- **Symptom.** The hubs are moved while a store is cut off. Other stores' overruns are compensated only when it reconnects.
- **Cause,** by reading. `host trust` records a restore, so every store is REPLAYING until it connects, and
  `Settlement.mayLackCredits` defers the claim while `isAnyStoreReplaying()`.
- **Fix.** A store that is not connected sends a *watermark*: the latest Raft index, position, directive and catalog size that it knows of
  the shard. From format version 3, `RestoreEvidence` defers claims only if a store is ahead of the backup, if a repair handles a
  replaying store, or for 10 s while the stores report. Otherwise no reachable store has seen anything that the shard lacks, and a silent
  one is like any cut-off store. A store of an earlier release counts as ahead.
- **Rejected.** An option of `host trust`, which released runbooks lack; and counting the trusted nodes, which a cold backup of all
  three defeats.
- **Cost.** One more command for each store and shard after a restore or a move, and about 20 bytes in each probe.
- **Test.** `PendingResyncTest`, and `regressions/moved_hubs_defer_compensation.py`.
