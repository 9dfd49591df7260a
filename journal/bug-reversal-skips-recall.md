# A reversal skips its recall, or is refused

- **Found by** an independent tester, a model: `reversal_skips_recall.py`, and the fault seeds 91000058 and 770011. A reviewer, also a model, found the refusal.
- **Symptom.** Connected stores sold 20 units at a balance of 10. The reversal of an adjustment that a cut-off store had sold from got 409, so its overrun had no compensation.
- **Cause.** The reversal's effect omitted the reserve that its claims added later. It was refused beyond `on_hand`, like any removal.
- **Fix.** The effect includes the change of the reserve. A reversal may take the balance below 0, once the live stores have released their units.
- **Test.** `SoldGoodsTest.aReversalWaitsForTheUnitsThatItReserves`, `AdjustmentTest.aReversalOfUnitsThatAConnectedStoreHasSoldLeavesAShortfall`, and the oracle's
  `reversal_after_cut_sale`.
