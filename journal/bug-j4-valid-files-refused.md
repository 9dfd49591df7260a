# J4: imports refused valid files

**Found by** an independent tester, a model.

**How it showed.** A wrapped cell in an extra column, a title that starts with a quoted word, and an export with U+FFFD
in a name were each rejected.

**Cause.** Any line with a number counted as an enclosed row. The search for the header ended at the first malformed
line. Undecodable bytes were recognized by U+FFFD, which valid text may contain.

**Fix.** An enclosed row must have a row's values or exactly the header's field count. The search parses each line
separately, and the import starts at the header. The decoder marks undecodable bytes with an unpaired surrogate.

**Cost and limits.** Apache Commons IO is a new dependency, for the byte-order mark.

**Test.** `CsvImportTest.readsAWrappedCellOfAnExtraColumn`, `readsAnExportLikeTheCleanFile` and
`importsExportedTextUnchanged`.
