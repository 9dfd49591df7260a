# A store refused voids after another disk was salvaged (partly fixed)

- **Found:** by a model, among the known issues.
- **Symptom:** `--from` supplied operations that a store's log lacked. Every void of its earlier sales then got `original_expired`.
- **Cause:** the store assumed that the other branch had undone any of them.
- **Fix:** the salvage reads the operations that the log lacks. Unless one of them reverses a sale that the log may have, the restart point
  says so, and the store keeps accepting voids and returns.
- **Regression:** a model that tested this had the store refuse a sale which the other branch had accepted. The salvage booked it, and a void then
  found the refusal, and undid nothing. The salvage now also asks the store whether it has an outcome of any of those identities.
- **Still open:** one such reversal or identity blocks the voids of all earlier sales, because the restart point does not name the sale. So does a restart
  of an old copy, whose shards may have merged a void that no log has.
- **Cost:** the command reads those operations while the tills are paused.
- **Tests:** `InterruptedRepairTest.saleIsVoidedAfterAnotherBranchThatReversedOnlyItsOwnSaleIsSalvaged` and `voidIsRefusedIfASalvagedSaleSharesAnIdentityWithTheLog`. Expected to fail:
  `RepairKnownIssuesTest.saleIsVoidedAfterAnotherBranchVoidedAnotherSale`.
