# A salvage deducts a sale that an import row had already reflected

- **Found:** by an independent tester, a model, on real processes. **Open. The balance is still wrong, but the salvage and the audit name the item.**
- **Symptom:** a store sells 30 of 100 delivered units in a cut, loses its disks, and is rebuilt. Its recount of 70 is loaded with `import stock`.
  After a salvage of a lost disk, the balance is 40, and the audit passes. A count at the store gives 70.
- **Cause:** `CountReplay` reads counts from the store's history, and a row is a hub command. `ClearedRecords` keeps
  [only a retired store's rows](bug-cleared-record-deducts-late-sales.md), which follow all operations of their store.
- **Rejected by argument:** ordering a row by the hub's time. A row applies at its store's merged position, so a row that is imported in a cut precedes
  the sales of that cut, even earlier ones. A row that is repeated after a restore also has a later time than the operations that followed it.
- **Not built:** each shard could keep every row with its merged position and its effect, for `CountReplay` to read. Ordering by that position is a heuristic too:
  an opening row that is repeated after a restore and a resync has a later generation, like a recount, but precedes the lost log's sales.
- **Mitigation:** a shard keeps the merged position of each row that follows a restart point. A salvaged operation of an earlier generation makes the item
  uncertain until the connected store counts it.
- **Cost:** one record on disk for each such row. An item is also named if the shard had already merged the operation. A row from before format version 3 is not detected.
- **Tests:** `LateSalvageTest.itemOfASaleBeforeAStockRowIsUncertainUntilARecount` and `saleAfterARebuiltStoresStockRowIsCertain`.
  Expected to fail: `known_issues/salvage_ignores_stock_row.py`.
