# B4: a repeated stock import overwrote later deliveries and sales

**Found by** an independent tester, a model.

**How it showed.** An import of 24 units skipped a cut-off store, which then received 50 and sold 10. The advised repeat
left 24 instead of 64. After a restore, a repeated import left 100 for 70, and a false compensation.

**Cause.** A row applies as a count at the store's merged position, and rows of partitioned stores were skipped, so they
applied only after the operations that followed them.

**Fix.** A row also applies to a partitioned store, and to one that has never connected. The store gets its record and
its slice at its next fence.

**Cost and limits.** Format version 3. A row has no time, so it states the stock at the merged position: for a cut-off
store, at the start of the cut. A row that was never applied still replaces the record when it is.

**Test.** `StockRecordTest.aRepeatedImportKeepsWhatAPartitionedStoreHasReceivedAndSold` and
`aStoreThatWasPartitionedDuringTheImportGetsItsSliceAtTheHeal`.

**Changed tests.** One test each of `StockRecordTest`, `StockApiTest` and `StockImportTest` asserted that a partitioned
store is skipped, which is this bug. They now assert that its row applies once.
