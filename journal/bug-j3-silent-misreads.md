# J3: imports misread files silently

**Found by** an independent tester, a model.

**How it showed.** An unquoted `1,200,000` before empty cells was imported as 1. `#N/A` became an item. An export and
import into a new chain undid a negative adjustment (49 for 45).

**Cause.** Empty fields beyond the header were ignored, although they show that a number was split. `Identifiers` did
not know error values. A stock row raises the balance to the sum of the records, and the export did not say that this
sum exceeds `on_hand`.

**Fix.** A quantity followed by a group of digits is rejected if the row has more fields than the header names. Error
values and U+FFFD are defects of an identifier. `export stock` has the column `excess_stock`, and the import rejects a
positive value, as it does a negative record: only a count shows which store lacks the units.

**Cost and limits.** `export stock` has one more column, and also reads the item list. An export of 0.2.0 lacks the
column, and is imported as before. A split number in a row that omits its trailing empty cells equals a valid row, so
it is rejected if any row of the file is shorter than the header. If every row is split, the file equals a valid one.

**Test.** `CsvImportTest.rejectsAnUnquotedNumberWithACommaBeforeEmptyCells` and
`rejectsExportedStockRecordsThatExceedOnHand`; `IdentifiersTest`; `UnquotedNumberTest`.
