# N50: corrected count erases debt

- **Found by** an independent tester, a model.
- **Symptom.** A count of an item with debt is mistyped, and corrected. The debt is erased, which creates stock.
- **Cause,** by reading. Counts.applyCountToRecord clamps balanceChange at -max(0, balance), including the undone part.
  Adjustments.tryRemoval also stops at 0.
- **Fix.** None yet.
- **Test.** `corrected_count_erases_debt.py`, which is expected to fail.
