# N51: clock jump breaks correction

- **Found by** an independent tester, a model.
- **Symptom.** A store's clock jumps by over an hour between a mistyped count and its correction. The correction is booked as a
  loss.
- **Cause,** by reading. RecentCounts.takeCorrectedCount compares the store's recorded_at_ms. By reading, a failover to a skewed
  node does the same, and an import row (hub clock) needs only a constant skew.
- **Fix.** If the shard merged both counts from a connected store, its own clock may also show that they are within an hour. An import
  row counts as connected.
  In a cut, the monotonic clock of the store's leader may show it, if both counts are of one term. That clock stops while the store is
  switched off, so across terms it would take a real loss on the next morning for a correction.
- **Cost and limits.** Format version 3, and about 16 bytes for each line of a count in a report. A jump together with a change of the leader in
  a cut still ends the window. The count is then a loss, which the item's `uncertain_adjustment` reports. [B5](bug-b5-corrected-count.md) says
  why the window has a clock at all.
- **Test.** `CorrectionWindowTest`, `CountCorrectionTest.aJumpOfAConnectedStoresClockDoesNotEndTheCorrectionWindow` and
  `aStoreWithASkewedClockCorrectsAnImportRow`. `aJumpOfAPartitionedStoresClockDoesNotEndTheCorrectionWindow` is expected to fail: without monotonic
  times, its requests equal those of a real loss on the next day.
- **Changed test.** `StockRecordTest.aLowerCountOnTheNextDayIsALoss` advanced only the store's clock, which is this bug's trigger. It now
  advances the shard's too.
