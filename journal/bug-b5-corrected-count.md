# B5: correcting a mistyped count destroyed unlocated stock

**Found by** an independent tester, a model.

**How it showed.** A store counted 12,000 of an item with 5,000 unlocated units, and then 12. The chain was left with
12.

**Cause.** An increase comes out of unlocated stock, but a decrease out of the balance.

**Fix.** A count that follows the store's previous one within an hour, with an unchanged record, first undoes that
count: its change of the balance, and then that of unlocated stock. The times are the store's, so the result does not
depend on the reports. Evaluating both counts again as one was rejected, because an unchanged recount would then move
the balance if unlocated stock had changed meanwhile.

**Cost and limits.** Format version 3. A shard keeps its last 65,536 counts in memory and in its snapshot.  A store of version 2 sends no
times, so its counts are not corrected.

**Test.** `StockRecordTest.aCorrectedCountReturnsTheUnlocatedStockThatItTook` and `aLowerCountOnTheNextDayIsALoss`;
`ReportSplitTest`.

**After a sale or an hour.** Within the hour, the record may now have fallen, down to 0. Above the count, the error may be a
delivery's; below 0, a recount of an empty shelf would create stock. A count that raised the balance is correctable at any time by
one that shows it five times too high. The cost: a real loss of that form returns to `unlocated`, up to what the first count took.
`StockRecordModel` allows these corrections, and still cannot detect N17. Test: `aCountCorrectedAfterASaleKeepsTheUnlocatedStock`.

**Open.** Counts of 21 and, a day later, 12 are the same requests whether 21 was mistyped or 9 units were stolen, so no rule gets
both right. Expected failure: `aLateCorrectionOfACountBelowTheUnlocatedStockKeepsThatStock`.
