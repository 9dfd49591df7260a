# N2: the refund of a roaming redemption was not spendable in a cut

- **Found by** an independent tester, a model.
- **Symptom.** A store redeemed 400 points from the allowance, reconnected, and voided the sale in a second cut. Only 96 were then available.
- **Cause.** Such a refund never joined the slice, and restored the allowance only while its sale was unmerged.
- **Fix.** From format version 3, the refund of a merged sale joins the slice in full.
- **Cost.** None.
- **Test.** `StoreStateMachineTest.theRefundOfAMergedOverdraftJoinsTheSlice`.
