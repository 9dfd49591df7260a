# A blocked item refuses a store's write-off of its own goods

- **Found by** an independent tester, a model: `recall_refuses_write_off_of_own_goods.py`.
- **Symptom.** While a store without the item was cut off, another could write off only 8 of its 12 units.
- **Cause.** Nothing of a blocked item was reclaimed, although the cut-off store's exclusive part exceeded its record.
- **Fix.** That excess can be reclaimed, as far as it is no unlocated stock.
- **Test.** `SoldGoodsTest.aBlockedItemsWriteOffReclaimsOnlyWhatLiesElsewhere`.
