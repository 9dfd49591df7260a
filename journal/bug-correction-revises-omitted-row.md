# A repeated correction revised another store's omitted stock row

- **Found by** a developer, a model, as a limit of [another fix](bug-omitted-row-repeats-decisions.md).
- **Symptom.** Of 60 unlocated units, store 1 counts 40, a row gives store 2 another 40, and store 1 corrects to 4. After a restore without the row,
  the balance was 40 instead of 60, and nothing named the item.
- **Cause.** The correction's decision included the removal of the 20 units that the row had added.
- **Fix.** The decision lists its revision of each row. The resync leaves out those of omitted rows, and names the item.
- **Cost.** Format version 3, and a few bytes for each revised row. A row that is repeated only after the correcting store's resync counts as omitted.
- **Test.** `OmittedStockRowTest.aCorrectionDoesNotReviseAnotherStoresOmittedRow` and `regressions/correction_across_restore.py`.
