# A row of 0 deducted a retired store's late sales twice

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A cut-off store sold 40 of 100 units and was retired by force. A row of 0 removed 100 units, and its final report 40 more, which
  caused a false backorder. A row that was repeated after a restore, before `store retire --lost --from`, did the same.
- **Cause.** `Counts.importStock` replaced a record that lacked the store's last operations.
- **Fix.** The row is skipped, and the import exits 1, while the shard awaits the final report.
- **Failed attempt.** Restored hubs do not know of the retirement. Skipping a row of 0 for every store that no resync had reached
  [dropped the rows of open stores](bug-skipped-zero-row-keeps-stock.md), and was reverted.
- **Open.** A disk that is merged after the row still deducts its sales from the cleared record, after `--lost` or after a restore.
- **Tests.** `StockRecordTest.anImportRowOfZeroIsSkippedUntilARetiredStoreSendsItsFinalReport`. Expected failures in `RestoreOutageTest`:
  `diskThatIsMergedAfterARowOfZeroKeepsTheBalance` and `rowOfZeroThatIsRepeatedBeforeALostRetirementKeepsTheBalance`.
