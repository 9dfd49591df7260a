# Design journal

Each entry records one decision: the problem, the options with their figures, and what failed. An entry describes the code
of its time, and [the manual](../README.md) describes today's. The bugs that tests found have [their own index](bugs.md).

## Stock, counts and allocation

- [Sizing slices](allocation.md)
- [A count of 0 repays no backorder](backorder-reserve.md)
- [An undo and the history without the mistake](undo-twins.md)
- [A sold unit keeps its origin](unit-origins.md)
- [Avoidable borrows](avoidable-borrows.md)
- [The borrow at its floor](borrow-latency.md)
- [Deliveries of items that a cut-off store does not know](pending-deliveries.md)
- [A restarted session kept a promotion of released units](promotion-after-session-restart.md)
- [Stranded stock against oversold stock](reclaim-policy.md)
- [Stores return the compensations that a restore has lost](returned-compensations.md)
- [A rejected gift-card issue removes its card](rejected-issues.md)
- [Stock records and standby parts in the ledger](standby-parts.md)
- [The store records its stock effects](stock-effects-at-the-store.md)
- [A void or a correction replays the item's history](stock-history-replay.md)
- [Importing each store's stock](stock-import.md)
- [A stock ledger that only adds](stock-ledger-only-adds.md)
- [The peak behind the oversell limit, after an undo](peak-history.md)
- [Periods for the adjustments of release 0.3.0](migrated-periods.md)
- [Stock records in a store's memory](store-stock-records.md)
- [A write-off takes no other store's goods](write-off-limit.md)
- [Sold goods are deducted once](reserve-of-sold-goods.md)
- [The lower balance, where a count has two explanations](provisional-losses.md)
- [When a count frees its reserve](freed-reserve.md)

## Points and gift cards

- [The roaming allowance table](allowance-directory.md)
- [The key of a gift card](gift-card-keys.md)
- [Gift cards away from their issuer, and blocks](members.md)
- [Points: the whole balance at home, or a reserve in the pool](points.md)
- [Refunds that the store cannot check](refunds.md)

## Sessions, leases and links

- [Sending an import to 1,800 stores](fan-out.md)
- [Gateways, and what a lease waits for](gateway.md)
- [Leases at an overloaded shard](hub-overload.md)
- [Hub topology: gateways, shard leaders and admission](hub-topology.md)
- [Peer connections: healing within a second, and bulk behind reports](peer-connections.md)
- [The session protocol](protocol.md)
- [What a store does at the heal](reconnection.md)
- [A prepared backlog outlasts a restart](prepared-backlog.md)
- [Redemptions in a storm](redemptions-in-a-storm.md)
- [A slow link, and a leader without one](slow-links.md)
- [The store's end of the hub link](store-link.md)
- [Bounding what one store costs a shard](store-quotas.md)
- [Orders, and the relay to a store](orders.md)
- [Staff access: named tokens and the log of administrative actions](staff-access.md)
- [Renewing a lease without the ledger](direct-renewals.md)
- [The heal on shared cores](heal-on-shared-cores.md)
- [What a storm's merge waits for](storm-wait.md)

## Replication and disks

- [Availability reads beside the ledger thread](availability.md)
- [Statements, day totals and liabilities](statements.md)
- [Local item blocks](local-item-blocks.md)
- [Pairing transfers](transfer-pairing.md)
- [Busy leaders](busy-leaders.md)
- [Unreadable sectors and failed fsyncs](device-errors.md)
- [Failover](failover.md)
- [The Raft library, and how much of it is used](raft-library.md)
- [The rejoin gate](rejoin-gate.md)
- [Moving a shard's replica](shard-move.md)
- [Several shards in one process](shared-hub-process.md)
- [Slow nodes](slow-nodes.md)
- [Snapshots](snapshots.md)
- [The store's event log and outcomes](store-event-log.md)
- [Cases that no record decides](undecidable-cases.md)
- [A calm sale on a dense host](calm-sale.md)
- [Leaders on dense hosts](leader-placement.md)

## History and the archive

- [Compaction without re-encoding the open block](archive-compaction.md)
- [The block format](archive-format.md)
- [Restarting a hub node without a scan](archive-restart.md)
- [Moving history, and the storm](archive-transfer.md)
- [Stores that miss a block](missed-blocks.md)
- [Writing a storm's backlog](storm-backlog.md)
- [Merging a storm's reports](storm-merge.md)
- [The fence's scan of all items](storm-fence-sweep.md)
- [A ledger whose work does not grow with the chain](ledger-scale.md)
- [Why the ledger's thread is half idle in a storm](storm-admission.md)
- [Truncated entries](truncated-entries.md)

## The feed, the outbox and the audit

- [Audit, retention and the rebuild of a store](audit.md)
- [Excess returns over all retained history](excess-returns.md)
- [The feed](feed.md)
- [The outbox](outbox.md)
- [Requests in doubt](requests-in-doubt.md)

## Backup and restore

- [The backup's log, fence and restore](backup-log.md)
- [The history's backup](history-backup.md)
- [Blocks have versions](block-versions.md)
- [Restoring the hubs from a backup](hub-restore.md)
- [Ordering the hub's writes](late-writes.md)
- [Incarnations and resets in the ledger](ledger-incarnations.md)
- [What a shard has merged of an ended generation](merge-records.md)
- [What waits for the backup](output-gates.md)
- [A restore compensates no connected sale for a loss](restored-backlogs.md)
- [Restores without a repository](restores-without-a-repository.md)
- [The store's side of a restore](session-reset.md)
- [Leads and caveats of the backup, and their verdicts](backup-leads.md)

## Salvage, rebuild and retirement

- [Repairing forked archives](archive-forks.md)
- [A salvage matches recorded request hashes](exact-salvage.md)
- [A forked history](forked-history.md)
- [One salvage mechanism](salvage.md)
- [When the merged log is destroyed](uncertain-operations.md)
- [Review: work and memory that grow with history](limits-review.md)

## Upgrades and formats

- [Migrating the hubs to format version 4](hub-migration.md)
- [The ledger applies one format version](ledger-single-format.md)
- [What the fixes of version 3 cost](version-3-cost.md)
- [What version 4 and its backup cost](version-4-cost.md)
- [Version 5: the hubs stop once more](format-version-5.md)

## APIs, commands and the console

- [Certificates that expire without stopping a store](certificate-expiry.md)
- [One implementation of retry and failover](client-failover.md)
- [The launcher and the imports](command-line.md)
- [Generated clients](generated-clients.md)
- [Identifiers as people scan, type and export them](identifiers.md)
- [Native libraries on a hardened host](native-libraries.md)
- [Refusal statistics](refusal-statistics.md)
- [The testers' leads on money, access and the console](leads-money-and-access.md)

## Performance

- [The commit path](commit-path.md)
- [Why hub processes stalled](hub-pauses.md)
- [A new leader's first sales](leader-warm-up.md)
- [The ledger's memory layout](ledger-memory.md)
- [Records that the ledger keeps for ever](ledger-records.md)
- [The wait at a store's real rate](real-rate-latency.md)
- [The sale path at saturation](sale-path.md)
- [The store's lost throughput](store-heap.md)
- [A store's own pauses](store-pauses.md)
- [The cost of a store process](store-process-cost.md)
- [Store nodes that share their cores](dense-hosts.md)

## Tests, simulation and benchmarks

- [The simulation's audit check races with a retry](audit-check-races-with-retry.md)
- [The baseline](baseline.md)
- [A review of changed tests](changed-tests.md)
- [Disasters in the simulation](disaster-simulation.md)
- [Tests on a slow or stalled machine](flaky-tests.md)
- [Running the full chain](full-chain.md)
- [Where the time goes on the full chain](where-the-time-goes.md)
- [Figures of earlier versions](earlier-figures.md)
- [Headroom: a three-day cut, and ten times the catalogue or the stores](headroom.md)
- [Checking the promises from outside](history-checker.md)
- [Two leads that broke no promise](leads-voids-and-gift-card-release.md)
- [The load generator and its checks](load-generator.md)
- [The local cluster and its link proxy](local-cluster.md)
- [The simulation's model rejects a restored debt beside an earlier compensation](model-rejects-summed-debt.md)
- [The simulation's model rejects a waiting correction that reveals an overrun](model-rejects-waiting-correction.md)
- [PostgreSQL and Valkey as peers](peers.md)
- [Real baskets and real shelves](real-baskets.md)
- [The simulation's model rejected a compensation beyond a restored debt](restored-debt-in-the-model.md)
- [Testing the runbooks](runbooks.md)
- [The whole-chain simulation](simulation.md)
- [The test command on two cores](test-duration.md)
- [Fault seeds that still fail](unresolved-fault-seeds.md)
- [Reviews of the tests that version 3's fixes changed](version-3-test-reviews.md)
- [Checks of format version 4](version-4-checks.md)
- [The testers' scenarios on version 4](tester-scenarios.md)
- [Review of the tests that format version 4 changed](version-4-test-review.md)
- [An oracle for the stock rules](stock-oracle.md)
- [The checks of the first fixes of version 5](checks-of-version-5.md)
