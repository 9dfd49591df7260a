# B3: events that add no stock allowed finds of a flash sale

**Found by** an independent tester, a model.

**How it showed.** After one count of 0, a connected chain sold 66 of 30 units with `goods_in_hand`. A transfer, or
withdrawing the whole stock, had the same effect.

**Cause.** Any count above the record and any delivery marked the item as stocked by a store, and `Item.isLaunch` took a
sum of adjustments of 0 for no adjustment.

**Fix.** Only a positive count that raises the balance, a positive import row, or a delivery that is no transfer marks
the item. The flag `ADJUSTED` remembers any adjustment.

**Cost and limits.** Format version 3. An item that an earlier version has marked stays marked; an `oversell_limit` of 0
stops its finds.

**Test.** `StockRecordTest.countsThatAddNoStockDoNotAllowFindsOfALaunch` and `nothingCanBeFoundOfAWithdrawnLaunch`;
`StockTest.aTransferDoesNotMarkItsItemAsDelivered`.
