# B5: correcting a mistyped count destroyed unlocated stock

**Found by** an independent tester, a model.

**How it showed.** A store counted 12,000 of an item with 5,000 unlocated units, and then 12. The chain was left with
12.

**Cause.** An increase comes out of unlocated stock, but a decrease out of the balance.

**Fix.** A count that follows the store's previous one within an hour, with an unchanged record, first undoes that
count: its change of the balance, and then that of unlocated stock. The times are the store's, so the result does not
depend on the reports. Evaluating both counts again as one was rejected, because an unchanged recount would then move
the balance if unlocated stock had changed meanwhile.

**Cost and limits.** Format version 3. A shard keeps its last 65,536 counts in memory and in its snapshot. A later
correction, or one after a sale, cannot be told from a loss, and needs an adjustment. A store of version 2 sends no
times, so its counts are not corrected.

**Test.** `StockRecordTest.aCorrectedCountReturnsTheUnlocatedStockThatItTook` and `aLowerCountOnTheNextDayIsALoss`;
`ReportSplitTest`.

**Failed attempt.** f09b8c51 let a count correct the previous one after sales, and at any time if that one was five times too high.
A model that tested it found two regressions in plain use. After a hub adjustment had repaired the count, a recount undid it again,
which left 0 of 59 units. A mistyped delivery was blamed on a correct count, which left 199 for 110. It was reverted, with the wider
bounds of `StockRecordModel`. Counts of 21 and then 12 are the same requests whether 21 was mistyped or 9 units were stolen.
