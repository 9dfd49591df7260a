# N22: the repair of diverged hubs keeps wrong states of charges

**Found by** an independent tester of the upgrade fixes, a model. **Open.**

**How it showed.** 0.2.0 made a shard diverge. Its leader then changed during a supplier's outage. After the runbook of
[A2](bug-a2-diverged-replicas-undetected.md), one charge was `done` although the supplier never accepted it, another was sent again
under its key, and the audit passed.

**Cause.** An action's id depends on its replica's record count. The complete replica applied another leader's results to
the charges that had those ids there.

**State.** No fix in the system was attempted. 0.2.0 has already overwritten the states, and only the supplier knows which
charges ran, so the runbook now ends with a comparison of its records. A repair could put every charge of the shard in doubt, but
nothing records when the divergence began.
