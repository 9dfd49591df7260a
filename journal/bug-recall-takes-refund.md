# A recall took a refund that the shard had not seen

- **Found by** an independent tester, a model, on real processes. **Open for points.**
- **Symptom.** A store's outbound link failed. Within its lease it voided a gift-card payment of 400, and another store borrowed 10 of the card. The
  partitioned store then refused a payment of the refunded 400.
- **Cause.** The fix of [N63](bug-n63-recall-takes-new-delivery.md) kept only the unmerged credits of items.
- **Fix.** From format version 3, the store also keeps the gift-card refunds after a recall's merged position. A waiting borrower or an open claim
  recalls them once the shard has merged them.
- **Cost.** A borrow that needs such a refund takes a second recall.
- **Open.** A recall still takes refunded points. The same change was not applied to them: by reading, the shard does not always repeat a recall
  of standby points that released nothing, so an overdrawn account could keep points that a cut makes spendable.
- **Tests.** `RefundTest.aRecallLeavesAGiftCardRefundThatTheShardHasNotMerged` and `recall_takes_new_refund.py`.
  `RefundTest.aRecallLeavesAPointsRefundThatTheShardHasNotMerged` is expected to fail.
