# N6: an import dropped the rows above the header

**Found by** an independent tester, a model.

**How it showed.** A product file after `sort -u`, or a semicolon file concatenated with a comma file, loaded 20 of 320
rows and exited 0.

**Cause.** Every line above the header counted as a title, and the search tried commas on all lines before it tried
another separator.

**Fix.** The header is the first matching line under any separator. A line above it that has the values of a data row
rejects the file.

**Cost and limits.** A title with a valid value in every column, such as `1,A,12` in a stock file, is rejected too.

**Test.** `CsvImportTest.rejectsADataRowAboveTheHeader` and `rejectsConcatenatedFilesWithDifferentSeparators`.
