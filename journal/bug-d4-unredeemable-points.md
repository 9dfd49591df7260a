# D4: members could not redeem their points

An independent tester, a model, found this. There were three causes, each fixed from format version 3.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A home store that was cut off during an import never got the slice | The grant was skipped, and the home store is not stored | An empty grant, which the next fence cancels and repeats in full | `PointsTest.aHomeStoreThatIsCutOffDuringTheImportGetsItsSliceAfterTheHeal` |
| An unused prefetch kept 2,000 points from a connected store | Only a sale's report undid a borrow | The expiry of the grant's hold does too | `PointsTest.pointsThatNoSaleRedeemsReturnToThePool` |
| A redemption of 400 counted against the allowance again | A later merge of the account took over its points | Each merge keeps its own ledger index | `StoreStateMachineTest.aRedemptionThatTheTableReflectsDoesNotCountAgainWithALaterOne` |

**Cost.** A redemption that follows the account's last prefetch by more than 1.5 s borrows again, so the till guide now repeats the
account with each scanned item. A shard keeps one directive entry for each account that awaits its home store.

**A changed test.** `OperationModesTest` held a store in `recovery` with a claim on points that an unused prefetch had left
exclusive for the whole test, which is the second bug. It now opens the claim by selling an item's standby part in the cut. Its
assertions and timing are the same.
