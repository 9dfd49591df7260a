# A salvage undoes a pruned sale twice

- **Found:** by an independent tester, a model, by reading. Reproduced in the simulator. **Open, with no attempt.**
- **Symptom:** two branches of a store void one sale of 30 of 100 units. The sale and one void are pruned, and the other log is then salvaged. The stock is 130.
- **Cause:** a pruned block keeps only the voids that found no sale, so `VoidMatcher` takes the salvaged void for the first.
  A fix needs the identity of every voided sale in the pruned headers, without a time limit.
- **Test:** `LateSalvageTest.prunedSaleThatTwoLogsVoidIsUndoneOnce`, an expected failure. `saleThatTwoLogsVoidIsUndoneOnce` is its control.
