# A late salvage exhausted the hubs' heaps

- **Found by** an independent tester, a model: `late_salvage_exhausts_hub_heap.py`.
- **Symptom.** A disk with 10 sales was salvaged after 15 million later lines of its items. Two hub nodes with 1,500 MiB crashed, and the store stayed fenced.
- **Cause.** `StockRevision` kept one whole operation for each later line of each salvaged item, and each shard scanned the history by itself. `--confirm` did the same from position 0.
- **Fix.** `ReplayLoader` reads the history once for all shards.
  - Consecutive sales and returns of an item become a *run*: their sum and their lowest prefix sum, which is all that a stock record takes from them. A run ends wherever a replay can insert
    another operation: at a fork, a gap, a move, a generation, or the successor of an import row.
  - Any other operation keeps only its item's lines, so a replay no longer sums a whole basket for each of its lines.
  - Beyond 400,000 retained operations, the remaining items wait for another scan.
- **Rejected, by argument.** Batches alone: the scans would grow with the sales, 38 for this history. Ending the replay at the next count: a later correction or void reaches behind it.
- **A second bug.** The test compares the result with `StockReplay.computeRevision` over every single operation, and 48 of its 100 seeds differed in `cleared`. A replay that contained a count began
  with nothing drawn, although that count clears what was drawn before the fork too. `ItemReplay.findDrawnBeforeCount` now derives it from the recorded effects, and all seeds agree.
- **Tests.** `ReplayLoaderTest`.
- **Cost.** The time still follows the history since the fork, and the tills wait for it. Orders, deliveries and counts are in no run, so very many of them need several scans.
