# Open: sales that a late clock stamped count twice after a rollback

- **Found by** disaster seed 8401, and traced by a reviewer, a model.
- **Symptom.** After the resync, four sales count twice. They are listed as uncertain, although they precede the fork.
- **Cause.** Their leader's clock was 35 hours late. `ReportedTerms.isRolledBack` detects that by the term's previous event, which
  the first term lacks, so it takes the sales for rolled back.
- **Failed attempt.** Skipping terms without a previous event passes the seed, but fails `ReportedTermsTest`.
- **Untried.** Skipping such a term only for its own positions.
- **Test.** `FailingSeedsTest.salesRecordedWithALateClockBeforeARollbackCountOnce`, expected to fail.
