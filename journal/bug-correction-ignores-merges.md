# A correction does not revise finds and overruns that were merged in between

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Another store's finds or overrun are merged between a mistyped count and its correction. The finds stay in the balance,
  and the overrun gets no compensation.
- **Cause.** A correction evaluates only counts again. The finds met no unlocated stock, and the overrun met the inflated balance, below which
  the correction stops at 0.
- **Fix.** `RecentCounts` also remembers a kept find if a correctable count has taken unlocated units, and a backlog's debit if the balance
  that it leaves is below such a count's gain. A correction cancels those finds with the units that it returns, and opens a claim for each store
  whose backlog it shows to have oversold.
- **Cost and limits.** Format version 3. Each item of a backlog visits its remembered counts. A [later fix](bug-correction-keeps-cancelled-find.md) replaced
  the revision of finds. A debit is now compared with the sum of the correctable gains, because two that each covered it hid the overrun
  (`CountCorrectionTest.correctionsRevealAnOverrunThatEachOfTwoMistypedCountsCovered`).
- **Test.** `CountCorrectionTest.aCorrectionRevealsAnOverrunThatWasMergedAfterTheMistypedCount`,
  `aCorrectionCancelsAFindThatWasMergedAfterTheMistypedCount` and `aCorrectionCancelsAFindWhoseStoreHasCountedSince`.
- **Regression.** The simulation's seed 1799483611000133 showed that an upward and another downward correction compensated the revealed overrun
  again. The part that was compensated now becomes debt again (`CountCorrectionTest.furtherCorrectionsCompensateARevealedOverrunOnce`).
- **Changed test.** The simulation's models now let a correction reveal the overrun of another store's later backlog, with one more compensation
  for that store, so only the unit test detects that regression. They also let an upward correction release what a later count had withheld, which
  it did before this fix too: seed 1799483611000312 failed falsely. A reviewer, a model, found that `KeyModel` allowed the extra
  compensation for every store. It now allows it only for the correcting store and for stores with a later backlog.
