# A repair reorders one log's sale and count by the wall clock

- **Found:** by an independent tester, a model, on real processes. **Open, with no attempt.**
- **Symptom:** a store sells 30 of 100 units, its clock is set back, and it counts 70. After a salvage of that log, or a resync, the balance is 40, and the audit passes.
- **Cause:** `CountReplay` sorts by `recorded_at`, also within one log. A fix needs each operation's source log, which the history does not record.
- **Test:** `LateSalvageTest.countAfterABackwardClockStepIncludesTheEarlierSaleOfItsLog`, an expected failure.
