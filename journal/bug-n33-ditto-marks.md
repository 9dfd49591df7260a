# N33: an import dropped a row between two ditto marks

**Found by** an independent tester of the fixes, a model. J4's fix caused it.

**How it showed.** Two rows ended in `"`, and the first had a quoted name with a comma. The second was dropped, with exit code 0.

**Cause.** The check for swallowed rows joins a record's values and splits them again, so the name's comma shifted the columns.
J4's stricter test of a row then missed the first line.

**Fix.** Separators in values of one line are masked before the join.

**Test.** `CsvImportTest.rejectsStrayQuotationMarksThatEncloseRows`.
