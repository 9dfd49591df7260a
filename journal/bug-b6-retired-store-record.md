# B6: a retired store's record could not be cleared

**Found by** an independent tester, a model.

**How it showed.** A closed store's 40 units moved to another store, which counted them. The balance was 90 for 50, and
no command could clear the record.

**Cause.** A retired store takes no count or write-off, and `import stock` skipped its rows.

**Fix.** A row of 0 applies to a retired store, even if it has counted the item. The runbook says to write the goods off
first.

**Cost and limits.** Format version 3. Retirement itself changes no record, because the ledger cannot know where the
goods went.

**Test.** `StockRecordTest.anImportRowOfZeroClearsTheRecordOfARetiredStore`.
