# N57: two checks of imports could be bypassed

- **Found by** an independent tester, a model.
- **Symptom.** `="101446.0"` and `="#N/A"` became items. An exported account whose `is_parked` a spreadsheet had rewritten as `1`
  doubled its parked points.
- **Cause.** `CsvRow.getIdentifier` treated the formula like an apostrophe, although other programs write it around every value.
  `Boolean.parseBoolean` reads every unknown text as false.
- **Fix.** A formula's content is checked. `is_parked` must be `false` or `0`.
- **Cost.** A localized `FALSCH` is rejected, with a message that names the accepted values.
- **Test.** `CsvImportTest`: the invalid product rows, and `importsExportedAccountsExceptParkedPoints`.
