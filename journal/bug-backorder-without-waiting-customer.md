# A sale in hand or a connected sale gets a backorder

- **Found by** an independent tester, a model: `goods_in_hand_sale_gets_backorder.py` and `connected_sale_after_count_gets_backorder.py`.
- **Symptom.** Customers who held their goods were backordered. So was a connected sale that followed a count within a round trip.
- **Cause.** A report did not say which units of a margin were sold in hand. The claim of a loss collected every later debit of its store.
- **Fix.** A store reports the units that it draws in hand. Within the found limit, and beyond the unlocated stock, they are shortfall until its count. So are a connected store's debits.
- **Test.** `SoldGoodsTest.unitsInHandBeyondTheRecordGetNoBackorder` and `aConnectedSaleThatPrecedesTheRecallOfALossGetsNoBackorder`.
