# N47: new store makes refusal not final

- **Found by** an independent tester, a model.
- **Symptom.** After any restore, a store is opened but not yet installed. A refused adjustment can be accepted later under the
  same key.
- **Cause,** by reading. `Restores.getFirstEpoch` defaults to REPLAYING for every store opened after a restore, so
  `Adjustments.tryRemoval` does not save the refusal.
- **Fix.** From format version 3, a shard waits only for the stores of its backup, and for those that are opened with `?restored=true`.
  Any other store still counts as replaying for its own charges and blocks, in case an operator has reopened a lost one by hand.
- **Test.** `PendingResyncTest.refusedAdjustmentIsFinalUnlessAnOpenedStoreWasLost`.
