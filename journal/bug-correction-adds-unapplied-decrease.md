# A correction added back units that were never removed

- **Found by** an independent tester, a model.
- **Symptom.** Store 1 counts 30, store 2 sells 20 of them, and store 1 counts 3 by mistake and then 30. The balance was 27 for 10. A mistyped
  count whose decrease waited for a recall while the other store sold had the same result.
- **Cause.** The decrease stopped at a balance of 0, but the remembered count had all of it.
- **Fix.** The count also remembers the part that was not applied. Those units became unlocated, so an upward correction takes them from
  there first. Format version 3.
- **Test.** `CountCorrectionTest.aSecondCorrectionAddsBackOnlyWhatTheFirstRemoved` and `aCorrectionAddsBackOnlyWhatAWaitingDecreaseRemoved`;
  `regressions/second_correction_creates_stock.py` and `correction_of_clamped_decrease_creates_stock.py`.
