# The model rejects a correct gain after a count that cancelled finds

- **Found by** fault seed 7069, and traced by a reviewer, a model.
- **Cause.** One backlog has three counts of an item. The first cancels 4 found units, so it locates 17 of the 18 unlocated units, not 13.
  The second rightly gains 20. `StockRecordModel` allowed 16.
- **Fix.** The bound includes the finds of the counts before the command's last increase. The check of a single count, and the product,
  are unchanged. A second model read the change.
- **Test.** The seed fails without the change. Seeds 7050 to 7089 pass with it, and `PlantedBugTest` detects all its bugs.
