# A repair reordered one log's sale and count by the wall clock

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** a store sells 30 of 100 units, its clock is set back, and it counts 70. After a salvage of that log, or a resync, the balance was 40, and the audit passed.
- **Cause:** `CountReplay` sorted by `recorded_at`, also within one log.
- **Fix:** `OperationOrder` uses positions where they show the order. An operation at a store's own position follows all lower positions.
  For each salvaged page, the shards keep a `SalvagedRange`: its new positions, and the archived operation or the page that precedes it in its log.
- **Cost:** one merge record for each salvaged page and shard, from format version 3. A log's page has two more stamps.
- **Still by time:** operations of different logs, and those of salvages before version 3. So are two parts of one log that no page or stamp links,
  such as those on both sides of a page without operations. Nothing but the clock relates a lost log to its successor, because the lost store may have gone on selling.
- **Tests:** the six `ClockStep` tests of `LateSalvageTest` that pass. Expected to fail: `countOfAnotherLogAfterABackwardClockStepIncludesASalvagedSale`.
