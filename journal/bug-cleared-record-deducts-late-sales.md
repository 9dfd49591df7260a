# A row of 0 deducted a retired store's late sales twice

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A cut-off store sold 40 of 100 units and was retired by force. A row of 0 removed 100 units, and its final report 40 more, which
  caused a false backorder. So did a lost store's disk that was merged after the row, and a row that was repeated after a restore, before
  `store retire --lost --from`.
- **Cause.** `Counts.importStock` replaced a record that lacked the store's last operations.
- **Fix.** The row is skipped, and the import exits 1, while the shard awaits the final report. A disk can come at any later time, so `ClearedRecords`
  keeps a retired store's rows. A merge evaluates the disk's counts and finds against the record before the row, clears the record again, and books the
  difference to the row's effect as a `count` adjustment.
- **Cost.** One permanent record for each row of a retired store, at format version 3.
- **Open: the row is repeated after a restore, against the runbook's order.** Restored hubs do not know of the retirement. No exact fix exists. Take
  a cut-off store that receives 30 units and is then lost. If its row preceded the delivery, the item's balance was 80, and if it followed the retirement,
  50. The store got the row in neither case, so the backup, the disks and the repeated commands are the same in both.
- **Failed attempts.** Skipping a row of 0 for every store that no resync had reached [dropped the rows of open stores](bug-skipped-zero-row-keeps-stock.md),
  and was reverted. Ordering the row after the merge of a store that turns out to be retired passed the open test, but gave 50 for the balance of 80 above.
- **Tests.** `StockRecordTest.anImportRowOfZeroIsSkippedUntilARetiredStoreSendsItsFinalReport`, `ClearedRecordTest`,
  `RestoreOutageTest.diskThatIsMergedAfterARowOfZeroKeepsTheBalance` and `regressions/cleared_record_deducts_late_sales.py`.
  `RestoreOutageTest.rowOfZeroThatIsRepeatedBeforeALostRetirementKeepsTheBalance` is expected to fail.
