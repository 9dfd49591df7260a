# The correction of a count that equalled its record kept a find

- **Found by** a developer, a model, among the [random histories](bug-correction-stops-at-zero.md) that still differed.
- **Symptom.** Store 3 sells the 10 units of store 1. Store 2 counts 0 in place of 20, and store 1 finds and sells 3. After the correction, the balance
  was 20 instead of 17.
- **Cause.** A count that equalled its record was remembered only if stock was unlocated. But the balance also limits the cancellation of a find.
- **Fix.** Every such count is remembered, within a capacity. Those with unlocated stock keep their own capacity.
- **Cost.** Format version 3. Up to 65,536 more counts in a shard's memory and snapshot. The finds after them count towards the limit of 262,144.
- **Test.** `CountCorrectionTest.correctionsThatStopAtZeroReviseAllFinds` and `regressions/find_misses_later_change.py`.
