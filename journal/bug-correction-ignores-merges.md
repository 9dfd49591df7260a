# A correction does not revise finds and overruns that were merged in between

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Another store's finds or overrun are merged between a mistyped count and its correction. The finds stay in the balance,
  and the overrun gets no compensation.
- **Cause.** A correction evaluates only counts again. The finds met no unlocated stock, and the overrun met the inflated balance, below which
  the correction stops at 0.
- **Fix.** None was attempted, for lack of time. `RecentCounts` would have to remember finds and cut-off stores' debits too.
- **Test.** `CountCorrectionTest.aCorrectionRevealsAnOverrunThatWasMergedAfterTheMistypedCount` and
  `aCorrectionCancelsAFindThatWasMergedAfterTheMistypedCount`, which are expected to fail.
