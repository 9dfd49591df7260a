# A second restore of one copy took a lower incarnation

- **Found by** the simulation (seed 91000300), and by an independent tester, a model, on real processes.
- **Symptom.** The hubs were restored while their clocks were a day ahead, and later from the same copy with the right time. The stores ignored them for a day.
- **Cause.** Only the wall time distinguishes two restores of one copy, and a store ignores a lower incarnation.
- **Fix.** While a lossy restore is unfinished, a missing store's higher incarnation makes the shard begin the next one after it. That state already assumes lost outputs, so it hides no rollback.
- **Cost.** Stores that had reset do so again.
- **Test.** `LossyRestoreTest.oneCopyIsRestoredAgainWithAnEarlierClock`.
