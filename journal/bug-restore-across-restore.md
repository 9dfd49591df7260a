# The disaster simulation fails after a restore from backups of two branches

- **Found by** `bin/simulate 1 SEED disasters`, with the seeds 50, 6007 and 1799483611000371 at d8b5ec01.
- **Symptom.** The final audit reports a forked shard, and lists the changes in a hub's `preserved/`.
- **Cause.** Hubs 1 and 2 got one backup from before an earlier restore, and one from after it. Those are two branches, so the audit is
  right. `docs/replication.md` tells the operator to repeat the changes, resync, and delete `preserved/`. The simulated operator
  omitted the last step. Of the changes, it repeats only imports and openings of stores.
- **Fix.** It deletes `preserved/` after the repair, only on the shards whose two backups lie across a loss of the hubs. A fork of any
  other shard still fails the run. The product is unchanged.
- **Test.** The three seeds fail without the step, and pass with it.
- **Review.** Another model accepted the change. It noted that a marked shard need not have forked, and that the run does not assert
  the audit's finding before the deletion.
