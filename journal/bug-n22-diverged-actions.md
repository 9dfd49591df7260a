# N22: the repair of diverged hubs keeps wrong states of charges

**Found by** an independent tester of the upgrade fixes, a model.

**How it showed.** 0.2.0 made a shard diverge. Its leader then changed during a supplier's outage. After the runbook of
[A2](bug-a2-diverged-replicas-undetected.md), one charge was `done` although the supplier never accepted it, another was sent again
under its key, and the audit passed.

**Cause.** An action's id depends on its replica's record count. The complete replica applied another leader's results to
the charges that had those ids there.

**Fix.** 0.2.0 has overwritten the states, and only the supplier knows which charges ran, so they cannot be recomputed. The
runbook's `host promote --diverged` has the shard's first command make its actions `in_doubt`. None is then reported as certain, or
sent again. A promotion cannot detect the divergence itself, because the other disks are gone by then.

**Cost.** Nothing records when the divergence began, so the operator must check every action since 0.2.0, and the older notices.
They stay in memory until they are resolved.

**Test.** `RestoresTest.everyActionOfADivergedReplicaIsInDoubtUntilItIsResolved`.
