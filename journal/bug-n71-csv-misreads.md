# N71: three CSV files were misread without a message

**Found by** an independent tester, a model.

| File | Cause | Fix | Test in `CsvImportTest` |
|---|---|---|---|
| `Stock $` beside `On hand` became the stock | Column names lost all signs | A currency or percent sign is part of the name | `valueOrShareColumnIsNotTheStock` |
| A demand of `1.200` became 1.2 beside `"0,5"` | A comma as separator implied a decimal point | It does so only if no value shows a decimal comma | `periodIsAmbiguousInACommaSeparatedFileWithDecimalCommas` |
| `home_store`, added to exported accounts, was ignored | The export's header has no such column | The file is rejected, with the column to rename | `rejectsHomeStoresThatWereAddedToExportedAccounts` |

A second tester found more of each kind: `Stock +/-`, an added `points` column, and grouped numbers such as `1.200.000` and `2 400,5` as
evidence of the decimal mark. The first fix also accepted `1,200` in a file with both marks. All are fixed.
