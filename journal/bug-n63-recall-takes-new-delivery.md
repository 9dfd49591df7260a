# N63: a recall took a delivery that the shard had not seen

- **Found by** an independent tester, a model.
- **Symptom.** A store's outbound link failed. Within its lease it booked 100 units, and another store borrowed the item. For the whole cut, the
  store had a stock of 100 and could sell 2.
- **Cause.** A recall names the quantity to keep. The shard asked for 2 units, and the store released 102.
- **Fix.** From format version 3 on, a recall of an item also names the most that the store releases: what the shard expects of it. A credit raises
  the balance as much as the slice, so keeping it adds no exposure. Points keep the absolute form, on which a reversal relies.
- **Cost.** One more number for each recalled item. A recall no longer trims a credit that is in flight; the next pass does.
- **Tests.** `StockTest.recallLeavesADeliveryThatTheShardHasNotMerged` and `recall_takes_new_delivery.py`.
- **After unmerged sales.** A second tester showed that a store which had also sold since its last report released up to that many delivered units. A
  recall now names the store's merged position, and the store keeps the credits after it in addition. It remembers the last 8,192 credited lines of each
  shard, at most, until they are merged; beyond those, and for a delivery's pending line, only the first limit applies.
  `StockTest.recallLeavesADeliveryThatFollowsUnmergedSales` and `recallReleasesOnlyTheDeliveriesThroughItsMergedPosition` show it.
