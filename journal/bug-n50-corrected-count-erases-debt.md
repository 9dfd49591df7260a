# N50: corrected count erases debt

- **Found by** an independent tester, a model.
- **Symptom.** A count of an item with debt is mistyped, and corrected. The debt is erased, which creates stock.
- **Cause,** by reading. Counts.applyCountToRecord clamps balanceChange at -max(0, balance), including the undone part.
  Adjustments.tryRemoval also stops at 0.
- **Fix.** A correction may take the balance as far below zero as it was before the corrected count. The part that was debt becomes
  debt again, without a second compensation. Any other part is an overrun that the mistyped count had hidden, and opens a claim.
- **Cost and limits.** Format version 3. A later recount stops at 0, and the item's `uncertain_adjustment` shows the difference.
- **Test.** `CountCorrectionTest.aCorrectionRestoresTheDebtWithoutASecondCompensation`, `correctionsOfTwoStoresRestoreTheDebt` and
  `aCorrectionRevealsTheOverrunThatTheMistypedCountHid`; `regressions/corrected_count_erases_debt.py`.
- **Changed test.** The simulation's models required that a connected store's count stops at 0, and that a negative balance has a new
  compensation. They now allow a correction to restore an earlier negative balance.
- **Tightened after a review.** Those allowances never expired. `StockRecordModel` now forgets a count's negative balance once the count
  cannot be corrected, and a correction's once no removal can wait. `KeyModel` runs again when the operations are known. It then allows restored
  debt, and one more compensation, only after a possible correction of a count that may have met a negative balance, and only until the deficit
  ends. It forgets repaid debt once all of it is debt again. No bug was planted to test these rules.
