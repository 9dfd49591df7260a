# N54: voided sale listed as blocked

- **Found by** an independent tester, a model.
- **Symptom.** A sale in the first 3 s of a cut is voided, and its item is then blocked. It is listed as `blocked_item_sold`.
- **Cause,** by reading. Reversals.isInPresentCut requires the mode partitioned, so the void of an unmerged connected sale is
  EARLIER_VOIDED and BlockedSales adds it back.
- **Fix.** None yet.
- **Test.** `voided_sale_listed_as_blocked.py`, which is expected to fail.
