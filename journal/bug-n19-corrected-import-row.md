# N19: correcting a row of a stock import destroyed unlocated stock

**Found by** an independent tester, a model.

**How it showed.** A row said 12,000 for 12. The count of 12 that followed at once left 12 of 5,000 units.

**Cause.** `Counts.importRow` added nothing to `RecentCounts`.

**Fix.** A row is remembered like a count, with the shard's time.

**Cost and limits.** Format version 3. Rows share the limit of 65,536 entries with counts, so only the last rows of a
larger import can be corrected. The item's `imported` total keeps the mistyped gain; the correction is an adjustment.

**Test.** `StockRecordTest.aCountCorrectsAnImportRow`. The simulation's model now lets a count correct a row.
