# N21: correcting a count in a cut emptied the slice

**Found by** an independent tester, a model.

**How it showed.** A cut-off store with 50 units counted 500 and then 50. It refused every sale until the heal.

**Cause.** The slice fell by the whole decrease of the record, although the increase had never reached it.

**Fix.** A count lowers the slice no further than to the counted quantity.

That alone failed `ReportSplitTest`: the store can now sell after a decrease that waits at the shard, and a waiting
decrease stops at a balance of zero, which hid the overrun. A backlog that leaves too little for its store's waiting
decreases now applies them at once, and claims the overrun.

**Cost and limits.** Format version 3. A cut-off store whose slice is below its count keeps that slice, even if other
stores have sold units of its record. Any overrun is compensated.

**Test.** `StockTest.correctingAnExcessiveCountInAPartitionKeepsTheCountedUnitsInTheSlice`; `ReportSplitTest`, whose
`ModelStore` follows the new rule.
