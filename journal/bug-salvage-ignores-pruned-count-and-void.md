# A salvage ignores a pruned count, and ignored a pruned void

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** a rebuilt store counts an item, and voids a sale of its lost log. Both are pruned, and the lost log is then salvaged. The counted item
  had 40 units instead of 70, and the voided sale stayed in the balances. The audit passed.
- **Cause:** `CountReplay` and `VoidMatcher` read a pruned block as empty.
- **Fix, for the void:** a pruned block keeps each void that found no sale, with its time, and `VoidMatcher` reads them. In the tester's script, the sale's units
  and points are now right. [The cost](bug-rebuild-omits-pruned-void.md) is that of the header field.
- **Open: the count. No exact fix was built.** None is possible for history that is already pruned, because its header keeps no counts.
  A pruned block would need each item's last count and the sum of the later changes. That is megabytes for a large store, in a header
  that lookups read. A salvaged count that precedes pruned sales would need the time of each of them, which is the history that the prune deletes.
  [A salvaged void of a pruned sale](bug-salvage-repeats-pruned-void.md) is a separate bug.
- **Mitigation:** each item of a salvaged operation that precedes pruned history is uncertain until the connected store counts it. The salvage names it, and the audit exits 1.
  That includes items whose balance is right. A retired store cannot count, so its items need `--accept-uncertain` from then on.
- **Tests:** `LateSalvageTest.prunedVoidUndoesASalvagedSaleOnce`, `salvageBeforePrunedHistoryAdvisesACount` and `itemOfASaleBeforeAPrunedCountIsUncertainUntilARecount`.
  Expected to fail: `prunedCountIncludesASalvagedSale`.
