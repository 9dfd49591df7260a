# A resync repeated decisions that depended on an omitted stock row

- **Found by** an independent tester, a model. Both cases came with the stored [decisions](bug-n43-resync-changes-counted-balance.md) on counts.
- **Symptoms.** A stock row was left out after a restore. With a corrected count, the balance was 94 instead of 59. With counts at two stores
  it was 90 instead of 60, and after a second restore the audit passed.
- **Causes.** `Counts` evaluated the first count anew, but repeated the decisions of the item's other counts, which assume the units that the
  row had located. The new decision reached the store without its mark as uncertain.
- **Fix.** A decision now says whether a count or a row had preceded its count, and whether it corrected that one.
  - If the restored ledger lacks that row, the shard first sets the record that the decision assumes. All decisions then hold.
  - A correction of such a row, or of a count that was evaluated anew, is evaluated anew too. It keeps its revision of other stores' counts.
  - The store keeps the mark with the decision.
- **Rejected,** by argument. Discarding all of the item's decisions would also discard a real loss that a count found after the row, and
  would have to undo the counts of stores that were merged earlier.
- **Cost.** Format version 3, and about 3 to 10 bytes in a decision. Another restore of the same backup can name an item that was recounted meanwhile.
- **Tests.** `OmittedStockRowTest`, and `omitted_row_doubles_corrected_count.py` and `second_restore_hides_uncertain_count.py` in `regressions`.
- **See also** [a correction that had revised the omitted row](bug-correction-revises-omitted-row.md).
