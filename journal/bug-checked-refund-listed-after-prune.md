# A valid refund was listed as an excess return after a prune

- **Found:** by an independent tester, a model.
- **Symptom:** a prune deleted a sale, but not its refund. A hub that then read that return listed an `excess_return`.
- **Cause:** every refund of a pruned sale was listed, because stores accepted them unchecked before format version 3.
- **Fix:** a refund that its store recorded at version 3 is not listed. A salvaged one still is, because no store may have checked it
  against the other branches.
- **Cost:** 3 bytes for each indexed return.
- **Test:** `DiscrepancyTest.aCheckedRefundOfAPrunedSaleIsNotListed`.
