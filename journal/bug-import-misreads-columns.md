# Imports read the wrong field and exited 0

- **Found by** an independent tester, a model.
- **Symptom.** An unquoted `1,299.00` in an extra column made 299 the stock. So did a column `Stock #` with an article number. `'0123A`
  became an item with that apostrophe.
- **Cause.** Only quantity columns were checked for a split number, header names lost `#`, and only the apostrophes that an export
  writes were removed.
- **Fix.** A row with surplus fields is rejected if it is also valid with a split value joined. A quantity column's name with `#` or
  `№` is an extra column. An identifier with an ambiguous apostrophe is rejected.
- **Cost and limits.** A correct file with trailing separators or short rows can be rejected, and the error says how to change it. A
  name that is split at a comma without a following space, before empty cells, is not detected.
- **Tests.** `CsvImportTest`: `rejectsAnUnquotedCommaThatShiftsLaterColumns`, `doesNotReadAStockNumberAsTheStock` and
  `rejectsASkuWithAnAmbiguousApostrophe`.
