# N20: counts and rows that added no stock allowed finds of a flash sale

**Found by** an independent tester, a model.

**How it showed.** A connected store sold 35 of 30 units after an import row that only located units, or after a count of
0 or 100 and its correction.

**Cause.** `Counts.importRow` tested the change of the record, a correction tested its own change of the balance instead
of the net change, and nothing cleared `STOCKED_BY_STORE`.

**Fix.** Both test the net change of the balance. A correction clears the flag if a recent count set it on a launch, no
delivery has followed, and no count since retains a gain.

**Cost and limits.** Format version 3. Finds are possible between a mistyped count and its correction.

**Test.** `StockRecordTest.aCorrectedCountDoesNotAllowFindsOfALaunch` and
`anImportRowThatOnlyLocatesUnitsDoesNotAllowFindsOfALaunch`.

**Remainder.** An import row's gain was added to `imported`, which ends a launch for good. A launch's gain is now an adjustment, which
a correction can undo. `CountCorrectionTest.correctedImportRowsDoNotAllowFindsOfALaunch` shows it.
