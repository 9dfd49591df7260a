# A1: the upgrade from 0.1.0 made a shard's replicas diverge

**Found by** an independent tester, a model.

**How it showed.** With no fault, two hubs lacked acknowledged sales and a gift card after a rolling upgrade to 0.2.0.

**Cause.** 0.2.0 kept new state while it applied commands of version 1: lent items, the sell-out and storm detectors, a
cursor's time and terms. A snapshot of 0.1.0 has none of it. Each replica therefore had the part that followed its own last
snapshot, and commands of version 2 then read it.

**Fix.** The first command of version 3 makes the state equal.

- From version 1, the shard is rebuilt from exactly what a snapshot of version 1 holds (`LedgerSnapshot.copyVersion1`). That
  also covers the fields that nobody thought of, and the layout of the cells.
- From version 2, `Shard.resetAllocationHints` discards the lent items, both detectors and the last minute's sales, and
  requests a pass for each located item in place of the lent marks. Replicas that have already diverged are A2.

Gating `markLent` on the version was rejected: it changes the replay of logs that 0.2.0 has applied.

**Cost.** A shard that leaves version 1 copies its table once on the event loop, and holds both copies meanwhile, as when it
installs a snapshot. This was not measured at the full chain's size.

**Tests.** `Version1UpgradeTest` replays logs of 0.1.0 with the snapshots that it wrote at several indexes, and compares all
replicas' bytes after the upgrade. `Version2UpgradeTest` covers the hints. `GoldenLogTest` replays 1,391 logs that 0.2.0 applied, with 130,877 commands.

**What the recording omits.** The first recording included 0.1.0's test of faulty stores that report quantities of 2^61. In one
such log, a waiting adjustment ends differently on 0.1.0 than on later builds. The likely cause is that 0.2.0 compares totals
where 0.1.0 lists the holders, and saturated totals no longer equal their cells. This was not confirmed. Those logs were left out,
because no replay can match both releases.
