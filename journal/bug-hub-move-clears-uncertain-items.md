# A move of the hubs clears the items that a salvage marked as uncertain

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** a salvage deducts a sale that a stock row already includes, and the audit names the item and exits 1. After a move of the hubs, the audit exits 0, although the balance is still 40 instead of 70. A restart of the hubs keeps the mark.
- **Cause:** `RepeatedImports.markSalvagedItems` shares its set with the marks of repeated imports. `Shard` calls `confirmStockRows`, which clears a store's whole set, when that store's replay ends after a move. The marks of a salvage after a prune are in the same set.
- **Fix:** none attempted. A move should clear only the marks that were set during its replay.
- **Test:** `hub_move_clears_uncertain_items.py`, expected to fail.
