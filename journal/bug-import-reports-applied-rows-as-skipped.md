# An import denied a change that it had made

- **Found by** an independent tester, a model.
- **Symptom.** After a lost reply, the command said that it had skipped the rows and that the values were unchanged.
- **Cause.** It printed the counts of the batch's last attempt.
- **Fix.** The message says that an unanswered attempt of this run may have applied the skipped rows.
- **Cost and limits.** Such rows still count as skipped: the ledger does not record which request imported a row.
- **Tests.** `regressions/import_reports_applied_rows_as_skipped.py`.
