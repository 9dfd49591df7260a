# An upward correction does not restore a cancelled find (open)

- **Found by** an independent tester of the fixes, a model, which compared mistyped counts with correct ones on real processes.
- **Symptom.** Of 60 unlocated units, store 2 sells 10. Store 1 counts 0 in place of 40. Store 3, cut off, sells 22, of which 11 are found,
  and reconnects. After the correction to 40, the balance is 28. A correct first count gives 39.
- **Cause,** by reading. The low count leaves its units unlocated, so `Counts.applyFind` cancels the find against them. `RecentCounts`
  remembers only finds that were kept, and no count that changed nothing, so the correction cannot revise the cancellation.
- **Fix.** None was attempted. It must remember both, and credit the cancelled units that the corrected count leaves uncovered.
  Release 0.2.0 was not tested for this bug.
- **Test.** `CountCorrectionTest.anUpwardCorrectionRestoresAFindThatWasCancelledAfterTheMistypedCount` is expected to fail.
  `aFindIsKeptAfterACountOfAllUnlocatedStock` is its control.
