# A migration trusted a source that was lost

**Found by** a tester (a model), who followed the runbook's row for a lost hub host between the hosts' runs of `host migrate`.

**How it showed.** One hub was migrated, and the node that it had named as the source then lost its disk. Both steps were repeated, and every
command exited 0. The last intact hub halted at its start on a command of the earlier release, and the shard never had a quorum.

**Cause.** `LogPosition.selectSource` kept the recorded source although its directory was now empty. `HubMigration` took its index 0 for a shard
that had never run, and only marked the other logs as current.

**Fix.** A recorded source stands only while its disk does. Otherwise the choice is made again, from the recorded position of the migrated node and
that of the other. If the migrated node wins, it converts the ledger that it had moved away, and copies that snapshot back. If a node has already
copied the migrated ledger, it may hold later writes, so no old log replaces it, and the runbook of one surviving disk applies.

Two related mistakes went with it. A position file of an earlier migration is refused, because the runbook uses the same paths each time and its
low terms would make every host its own source. The converted snapshot's index has a lineage range of its own: with the last entry's range, an old
copy that was exactly one entry behind the repository would have passed the fence. That one was found by reading, and has no test.

A second tester broke the first fix in three ways. A replacement that was killed after its copy looked refilled, and was never promoted: a copy of the node's own
conversion no longer counts. `host promote` refused a sole survivor that had moved its ledger away: it now converts that ledger first. And a node that had run accepted
its old position file for another source: it now refuses. Another host cannot see that such a file is stale, so the runbook starts no node until all three have succeeded.

**Tests.** `LogPositionTest`, and three in `HubMigrationTest`, each for 0.3.0 and 0.4.0.

**Cost.** None outside a migration.
