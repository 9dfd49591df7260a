# The simulation's model rejected a compensation beyond a restored debt

- **Found by** a model, with `bin/simulate 1 1184 faults`.
- **Symptom.** The run failed with "P5 is violated: ITEM item-2 has an overrun without a claim".
- **Cause.** The check was wrong. A mistyped count repaid a compensated debt of 1. The store corrected the count in a cut and sold 2 units, so the balance
  became -3. The shard restored the debt of 1 and compensated 2. `KeyModel` took the maximum of these quantities for the debt, instead of their sum.
- **Fix.** The model adds later compensations to the debt that a correction may have restored. It still rejects any shortfall beyond that sum, and its
  upper bound on compensations is unchanged.
- **Test.** `RestoredDebtModelTest` fails without the fix, and checks that compensations of 1 and 4 are rejected. The model accepts 3, as before,
  because it has only an upper bound on the restored debt. `RestoredDebtTest` checks that the shard compensates exactly 2.
- **Review** by a model that did not write the change. The old check was wrong and the shard keeps P5, because the compensation of 3 that the check
  required would cover one unit twice. The new check is **not as strict**: `countRepaidDebt` is the whole debt even if a count repaid only a part, and the
  sum lets that excess hide a compensation that is too small. In steps given directly to `KeyModel`, a count repaid 1 of a debt of 5, a delivery repaid
  the rest, and a later count's correction revealed an overrun of 7: of the compensations 1 to 8, the old model accepted only 7, and the new one accepts 2 to 7.
- **Second fix.** `countRepaidDebt` is now the sum of the gains of counts and imports, each limited to the debt at its time. A correction adds at most that
  to the remaining debt. The earlier bound still applies, as `maxDebtBeforeGain`. The product is unchanged.
  `RestoredDebtModelTest.debtRepaidByADeliveryIsNotRestored` has the review's steps, and fails without this fix for the compensations 2 to 5.
- **Second review,** by another model. Those steps still accepted 6, where only 7 is right. If a delivery repaid the debt after the mistyped count,
  the sum accepted 2 instead of 7, and hid [a bug of the shard](bug-correction-restores-repaid-debt.md) that the original check rejected.
- **Third fix.** Compensations add only to the part of a correction that exceeds the highest balance since the last compensation.
  `RestoredDebtModelTest` rejects both cases. Applying that bound without a compensation too was wrong: in fault seed 400315, connected stores had
  sold a mistyped gain, so the correction stopped at the restored debt.
- **Remaining limit.** Like the original check, the model accepts an uncompensated shortfall up to the debt that counts have repaid.
