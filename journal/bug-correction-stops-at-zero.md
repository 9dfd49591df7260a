# A correction that stopped at zero distorted the revision of finds

- **Found by** a developer, a model: six of 4,000 [random histories](bug-correction-keeps-cancelled-find.md) on the ledger alone.
- **Symptom.** After repeated corrections of a nearly sold-out item, the balance was wrong by a few units.
- **Cause.** In each history, a correction that was itself too low stopped at a balance of 0, and left its remainder unlocated. Later finds and counts
  were evaluated against those units, and kept them in their prior state after another correction had taken them back. A correction whose only gain
  was a restored find did not take them back at all.
- **Fix.** A find records how much of the remainder it met. Taking the remainder back evaluates the later counts and finds again. Restored finds count
  towards the gain that covers it.
- **Result.** Of 40,000 histories, half with a third of the stock, 195 differed from those without mistyped counts, and 30 still do, by up to 5 units. No
  error grew, and no history without a mistyped count changed. About 5,800 pairs refuse different sales and are left out: 26 newly, 5 of them from the 195.
- **Cost.** Format version 3. An upward correction that restores a find can have a negative `count` adjustment in the feed.
- **Test.** `CountCorrectionTest.repeatedCorrectionsOfANearlySoldOutItemReviseItsFinds` has five of the six. In the other, seed 1703, a sale is now refused
  while the count is mistyped, so `aRestoredFindCoversWhatACorrectionCouldNotRemove` has its cause.
- **Open.** Some of the 30 had [another cause](bug-unchanged-count-is-forgotten.md). Of seeds 0 to 9,999, none differs now with the full stock, and 792 and 5,433
  differ with a third of it. By a trace of the latter, a correction's cancellation stops at a balance of 0, and a later find meets the remaining units,
  which the next revision takes as cancelled. `CountCorrectionTest.correctionsReviseTheFindsAfterACancellationThatStoppedAtZero` is expected to fail.
- **Attempt.** Each find remembered its state less the unapplied cancellations. That fixed seed 5,433 but not 792. It is inexact if those units changed the
  find's own cancellation, so it was discarded.
