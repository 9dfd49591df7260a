# A seller's count resells promised goods, and the holder's deducts them twice

- **Found by** an independent tester, a model: `seller_count_resells_promised_goods.py`. The other order was the known issue `count_removes_later_delivery.py`.
- **Symptom.** A connected chain sold 30 of 10 units. In the other order it showed 14 of 24.
- **Cause.** A sale beyond a record causes a gain at the seller and a loss at the holder, and each changed the balance.
- **Fix.** Both go to [the signed reserve](reserve-of-sold-goods.md). Such a sale also ends the hour in which the holder's count would correct its import row.
- **Test.** `SoldGoodsTest.neitherTheSellersNorTheHoldersCountChangesTheBalance`, and `regressions/count_removes_later_delivery.py`.
- **Cost.** Unrecorded goods that are sold without `goods_in_hand` stay reserved until losses offset them.
