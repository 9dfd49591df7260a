# G5: a repair freed slices that were already spent

**Found by** an independent tester, a model.

**Symptom.** During `store salvage`, two connected stores sold 200 of 100 units with an `oversell_limit` of 0. During
`store rebuild` from intact disks, another store spent a gift card and an item a second time.

**Cause.** The fence returned the store's item and account slices to the pool, although the store sells until it learns of the
fence. The merge that closes the history returned its gift cards too, before any surviving log was read. That merge also put
archived credits, such as a delivery, into the pool, although a later sale in a log may have spent them.

**Fix.** From format version 3 on, the fence and the merges with `TARGET_NONE` keep the slices, and a merged credit is added to the
store's slice. Only the last step, which follows the salvage of every log, drops them. Until then the store counts as any
partitioned one. `store retire --lost` had the same order, so it now fences the store and merges its logs before the forced
retirement.

**Cost.** Other stores cannot borrow from a store under repair, beyond a reclaim within `oversell_limit`. An interrupted repair
keeps the slices until it is repeated.

**Test.** `RepairSliceTest`. The cases of the fence and of the rebuild from disks fail without the fix.
