# An export did not protect `MAR1`, `5%` or `(5)`

- **Found by** an independent tester, a model.
- **Symptom.** These skus and names were exported without an apostrophe, although spreadsheets read them as a date, 0.05 and -5.
- **Cause.** `SpreadsheetText` recognized only numbers and dates that consist of digits and separators.
- **Fix.** It also protects percentages, amounts, parentheses, digits of other scripts, month names, times and English booleans.
  Earlier exports are imported as before.
- **Cost.** More cells have an apostrophe, and an import now removes one before such text. Month names are a fixed list. No
  spreadsheet program was run.
- **Test.** `CsvExportTest.protectsAndRestoresFormattedNumbersDatesAndBooleans`.
