# N7: a name with a C1 control character made an import partial

**Found by** an independent tester, a model.

**How it showed.** A name with U+0092 passed `--dry-run`. The import then failed with 491 of 1,000 items created.

**Cause.** The command replaced only ASCII control characters, and the hub rejects all of them.

**Fix.** The validation rejects the row, and names the likely cause, a wrong encoding. A space in its place would alter
the name silently.

**Cost and limits.** None.

**Test.** `CsvImportTest.rejectsAnInvalidRowByLineColumnAndValue`.
