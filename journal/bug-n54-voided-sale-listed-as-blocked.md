# N54: voided sale listed as blocked

- **Found by** an independent tester, a model.
- **Symptom.** A sale in the first 3 s of a cut is voided, and its item is then blocked. It is listed as `blocked_item_sold`.
- **Cause,** by reading. Reversals.isInPresentCut requires the mode partitioned, so the void of an unmerged connected sale is
  EARLIER_VOIDED and BlockedSales adds it back.
- **Fix.** That of [N49](bug-n49-void-after-flap-hides-blocked-sale.md). A rebuild listed every voided sale in the same way.
- **Tests.** `BlockedItemTest.aVoidedSaleFromBeforeTheLeaseLapsedIsNotListed` and `salesThatARebuildMergesAreListed`.
