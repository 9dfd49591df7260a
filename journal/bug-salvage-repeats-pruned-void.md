# A salvage undoes a pruned sale twice

- **Found:** by an independent tester, a model, by reading. Reproduced in the simulator. **Fixed for a store's last 4,096 pruned voids.**
- **Symptom:** two branches of a store void one sale of 30 of 100 units. The sale and one void are pruned, and the other log is then salvaged. The stock is 130.
- **Cause:** a pruned block keeps only the voids that found no sale, so `VoidMatcher` takes the salvaged void for the first.
  It also ignored a retained void whose sale was pruned.
- **Fix:** a pruned header keeps the identities of the last 4,096 sales that its voids undid. `VoidMatcher` reads them, and scans all retained blocks for the voids of a pruned sale.
- **Cost:** about 80 kB of a pruned header. A prune decodes each block with reversals twice more.
- **Open:** an earlier void, or one that release 0.2.0 pruned, is still repeated. So whenever a salvaged void undoes a pruned sale, the salvage and the audit name its items,
  but not its account or gift card. By reading, a salvaged void that found no sale still cannot undo a pruned one, and names nothing: the sale's lines are deleted.
- **Tests:** `LateSalvageTest.prunedSaleThatTwoLogsVoidIsUndoneOnce`, `prunedSaleWithARetainedVoidAndASalvagedVoidIsUndoneOnce` and `soleVoidOfAPrunedSaleUndoesItAndIsUncertain`.
  Expected to fail: `saleWhoseVoidPrecedesManyPrunedVoidsIsUndoneOnce`.
