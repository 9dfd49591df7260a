# A correction does not revise finds and overruns that were merged in between

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Another store's finds or overrun are merged between a mistyped count and its correction. The finds stay in the balance,
  and the overrun gets no compensation.
- **Cause.** A correction evaluates only counts again. The finds met no unlocated stock, and the overrun met the inflated balance, below which
  the correction stops at 0.
- **Fix.** `RecentCounts` also remembers a kept find if a correctable count has taken unlocated units, and a backlog's debit if the balance
  that it leaves is below such a count's gain. A correction cancels those finds with the units that it returns, and opens a claim for each store
  whose backlog it shows to have oversold.
- **Cost and limits.** Format version 3. Each item of a backlog visits its remembered counts. At most 256 finds are remembered between two
  counts of an item. An overrun stays hidden if two mistyped gains each covered it.
- **Test.** `CountCorrectionTest.aCorrectionRevealsAnOverrunThatWasMergedAfterTheMistypedCount`,
  `aCorrectionCancelsAFindThatWasMergedAfterTheMistypedCount` and `aCorrectionCancelsAFindWhoseStoreHasCountedSince`.
