# A recall took a refund that the shard had not seen

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A store's outbound link failed. Within its lease it voided a gift-card payment of 400, and another store borrowed 10 of the card. The
  partitioned store then refused a payment of the refunded 400.
- **Cause.** The fix of [N63](bug-n63-recall-takes-new-delivery.md) kept only the unmerged credits of items.
- **Fix.** From format version 3, the store also keeps the refunds of gift cards and of points after a recall's merged position. A waiting borrower
  or an open claim recalls them once the shard has merged them. So does the trim of an account's standby points, which both the merge of a refund and
  the acknowledgement of a recall trigger.
- **Cost.** A borrow that needs such a refund takes a second recall.
- **Tests.** `RefundTest.aRecallLeavesAGiftCardRefundThatTheShardHasNotMerged`, `RefundTest.aRecallLeavesAPointsRefundThatTheShardHasNotMerged`,
  `recall_takes_new_refund.py` and `recall_takes_points_refund.py`. `PointsTest.aRefundThatARecallLeftOnAnOverdrawnAccountIsRecalledAgain`
  shows the second recall.
