# A store refused voids after another disk was salvaged (partly fixed)

- **Found:** by a model, among the known issues.
- **Symptom:** `--from` supplied operations that a store's log lacked. Every void of its earlier sales then got `original_expired`.
- **Cause:** the store assumed that the other branch had undone any of them.
- **Fix:** the salvage reads the operations that the log lacks. Unless one of them reverses a sale that the log may have, the restart point
  says so, and the store keeps accepting voids and returns.
- **Regression:** a model that tested this had the store refuse a sale which the other branch had accepted. The salvage booked it, and a void then
  found the refusal, and undid nothing. The salvage now also asks the store whether it has an outcome of any of those identities.
- **Second fix:** one such reversal or identity blocked the voids of all earlier sales. The restart point now names up to 64 of those identities,
  and the store refuses only their voids and refunds. With more, it refuses all, as before.
- **Still open:** so does an old copy. Its shards may have merged a void that no log has, and a void of either of two equal sales leaves the same sums.
- **Failed attempt:** allow those voids if the salvage finds no gap. A prototype that treated an old copy like an intact store passed the test,
  but refunded a sale twice in a history without a gap. The lost branch had refunded it in a cut, of which the hubs and the copy have no record.
  After the void and a salvage of that branch's disks, a gift card of 500 held 700. The first salvage has the same input with and without that
  refund, so no rule can allow the void safely. `RepairKnownIssuesTest.saleThatTheLostBranchRefundedInACutIsRefundedOnce` fails with the prototype.
- **Cost:** the command reads those operations while the tills are paused. The store keeps 8 bytes for each named identity.
- **Tests:** `InterruptedRepairTest.saleIsVoidedAfterAnotherBranchThatReversedOnlyItsOwnSaleIsSalvaged` and `voidIsRefusedIfASalvagedSaleSharesAnIdentityWithTheLog`, and
  `RepairKnownIssuesTest.saleIsVoidedAfterAnotherBranchVoidedAnotherSale`. Expected to fail: `saleIsVoidedAfterTheSalvageOfAnOldCopy`.
