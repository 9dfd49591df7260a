# N4: an unblock hid the sales of a blocked item

**Found by** an independent tester, a model.

**How it showed.** A cut-off store sold 3 units during a block. The item was unblocked before the store reconnected, and
nothing was listed.

**Cause.** `BlockedSales` examined only the items that were blocked at the merge.

**Fix.** From format version 3, an unblock records the stores that are not current. Their next complete merge also
examines that item.

**Cost.** The quantity covers the whole cut, also the time after the unblock. Snapshots have a new field.

**Test.** `BlockedItemTest.anUnblockBeforeTheReconnectionHidesNoSaleAndDoesNotApplyToTheNextCut`.
