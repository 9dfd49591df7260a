# C1: an unchecked refund created money

- **Found by** independent testers, models.
- **Symptom.** Store 2 refunded 1,000,000 to a card for store 1's sale of 10, and the card then paid that amount. A return that
  arrived before its sale was refunded, and so was a second one: a card of 100 held 200. A refund to a code that was never
  issued was accepted and lost (K8).
- **Cause.** A store credited a refund whose original it lacked, and the hubs only listed the excess. A return that preceded
  its sale was not indexed.
- **Fix.** From format version 3, only the store that holds the sale refunds it. Any other refund gets 409
  `original_not_found`, whether the sale is another store's, unsent, expired, pruned, invented or from before a fork. An early
  return without a refund records its totals, and so counts against the sale.
- **Cost.** A shopper gets points or gift-card value back only at the selling store, within its retention period. Goods and
  earned points are still returned anywhere. This reverses the choice in [refunds.md](refunds.md).
- **Tests.** `RefundTest.aRefundWhoseOriginalThisStoreDoesNotHoldIsRefused`,
  `ReversalTest.aReturnThatOvertakesItsSaleCountsAgainstIt`, `StoreOperationsTest.onlyTheStoreThatHoldsASaleRefundsIt`.
- **Changed tests.** `RefundTest.inACutOnlyACheckedRefundReturnsToTheSlice` and the test that the last one replaces asserted
  that an excess refund is credited. The history checker knows the new refusal.

The other options were judged by argument, and not built.

| Option | Why not |
|---|---|
| Ask the hubs' archive before accepting | Two stores race, and the selling store still refunds or voids the sale again. |
| Accept, and credit once the archive has checked it | The selling store again knows nothing of that refund, above all in a cut. |
| Cap refunds at what the card or account has spent | An invented original still returns money that was rightly spent. |
| Route the refund to the selling store, through a shard | Exact, and would restore refunds at other stores. It needs a new protocol and a place in the audit and in every repair. |
