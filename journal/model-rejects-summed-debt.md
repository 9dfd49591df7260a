# The simulation's model rejects a restored debt beside an earlier compensation

- **Found by** a model, with `bin/simulate 1 411585 faults`. The check is still wrong.
- **Symptom.** "P5 is violated: ITEM item-6 has an overrun without a claim", at a balance of -5.
- **Trace.** An overrun of 3 is compensated. A mistyped count adds 2, which leaves -1. Another store's backlog sells 2, which are compensated too.
  The correction removes the 2 counted units. The balance is -5 and the compensations total 5, so the shard keeps P5.
- **Cause.** `KeyModel.checkSettlement` takes the new debt of 2 for the repaid one, and clears `countRepaidDebt`. `applyCounts` also limits the whole
  debt to `maxDebtBeforeGain`, which is 3.
- **Test.** `RestoredDebtModelTest.restoredDebtAddsToACompensationBeforeTheCorrection` is expected to fail.
