# N63: a recall took a delivery that the shard had not seen

- **Found by** an independent tester, a model.
- **Symptom.** A store's outbound link failed. Within its lease it booked 100 units, and another store borrowed the item. For the whole cut, the
  store had a stock of 100 and could sell 2.
- **Cause.** A recall names the quantity to keep. The shard asked for 2 units, and the store released 102.
- **Fix.** From format version 3 on, a recall of an item also names the most that the store releases: what the shard expects of it. A credit raises
  the balance as much as the slice, so keeping it adds no exposure. Points keep the absolute form, on which a reversal relies.
- **Cost.** One more number for each recalled item. A recall no longer trims a credit that is in flight; the next pass does.
- **Tests.** `StockTest.recallLeavesADeliveryThatTheShardHasNotMerged` and `recall_takes_new_delivery.py`.
- **Open.** A second tester showed that a store which has also sold since its last report releases up to that many delivered units. The limit is what
  the shard believes the store to hold. A fix needs the store's credits after the shard's merged position, for each item, which the store does
  not keep. `StockTest.recallLeavesADeliveryThatFollowsUnmergedSales` is expected to fail.
