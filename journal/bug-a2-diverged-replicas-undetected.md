# A2: nothing detected diverged replicas

**Found by** an independent tester, a model.

**How it showed.** After A1, `escrow audit` passed, and `store resync` fenced every store and could not finish.

**Cause.** The audit compares each replica with the history up to that replica's own positions. One that has dropped reports
agrees with its shorter history.

**Fix.** Each replica remembers three totals after each of its last 16,384 commands: merged entries, grants and recalls, and
keys. They never decrease, so an old divergence stays visible. `ReplicaComparison` compares them at one index. The audit, `prune`
and the check before a repair's fence fail with the totals of each node, and the runbook "Repair diverged hubs" keeps the
complete one.

Comparing snapshots' bytes was rejected: replicas that 0.2.0 upgraded differ in the layout of their cells without any harm.

**Limits.** Replicas that granted different quantities in the same number of grants have equal totals. The audit's comparison of
each hub's slices with the stores' covers that. A replica that lags by more than 16,384 commands is not compared.

**Cost.** 512 KiB in each hub node, and four stores for each command.

**Test.** `MixedReleaseTest.divergedReplicasFailTheAuditAndStopARepairBeforeItsFence`.
