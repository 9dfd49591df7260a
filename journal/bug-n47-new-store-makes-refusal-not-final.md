# N47: new store makes refusal not final

- **Found by** an independent tester, a model.
- **Symptom.** After any restore, a store is opened but not yet installed. A refused adjustment can be accepted later under the
  same key.
- **Cause,** by reading. `Restores.getFirstEpoch` defaults to REPLAYING for every store opened after a restore, so
  `Adjustments.tryRemoval` does not save the refusal.
- **Fix.** None yet.
- **Test.** None.
