# A refund in the first seconds of a cut left the slice

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A link failed. Within the lease, a gift-card payment was voided. The store refused the card in that cut, and in the next one.
- **Cause.** Only a partitioned session kept a refund. A live one waited for a grant, which the shard does not make for a backlog.
- **Fix.** From format version 3, a refund of points or of a gift card joins the slice in every mode. If the card is overdrawn, which takes a
  repair, the shard opens a claim, and so recalls the refund.
- **Cost.** Until that recall, a connected store can spend the refund of an overdrawn card. The claim compensates that.
- **Tests.** `RefundTest.aRefundBeforeTheLeaseEndsIsSpendableInTheCut` and `BorrowingTest.aConnectedStoresRefundOfAnOverdrawnGiftCardIsRecalled`.
