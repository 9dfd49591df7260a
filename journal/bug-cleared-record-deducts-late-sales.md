# A row of 0 deducted a retired store's late sales twice

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A cut-off store sold 40 of 100 units and was retired by force. A row of 0 removed 100 units, and its final report 40 more, which
  caused a false backorder. A row that was repeated after a restore, before `store retire --lost --from`, did the same.
- **Cause.** `Counts.importStock` replaced a record that lacked the store's last operations.
- **Fix.** The row is skipped, and the import exits 1, while the shard awaits the final report. Restored hubs do not know of the retirement, so they
  skip a row of 0 that changes the record of a replaying store whose import dependencies no resync has copied.
- **Cost.** After a restore or a move, such a row of a cut-off open store is skipped too.
- **Limit.** A disk that is merged after both `--lost` and the row still deducts its sales from the cleared record.
- **Tests.** `StockRecordTest.anImportRowOfZeroIsSkippedUntilARetiredStoreSendsItsFinalReport` and
  `anImportRowOfZeroIsSkippedForAStoreThatRestoredHubsHaveNotExamined`.
