# D2: a prefetch's denial refused a covered redemption

- **Found by** an independent tester, a model.
- **Symptom.** 20 of 20 redemptions that closely followed a prefetch got `held_elsewhere` on a connected chain.
- **Cause.** The shard declined a prefetch that was covered, or over the store's limit of accounts, with a denial that named only the
  store's exclusive part as obtainable. The store applied that to the sale.
- **Fix.** From format version 3, that denial states what is really obtainable. The store ends a prefetch whose denial covers it,
  and does not apply to a sale the first denial after a prefetch that was still unanswered.
- **Cost.** A sale that overtakes a prefetch may wait one more round trip for a true refusal.
- **Test.** `PointsTest.theDenialOfACoveredPrefetchStatesTheObtainablePoints`, `BorrowTest.aDeclinedPrefetchIsNotRepeatedAndRefusesNoSale`.
