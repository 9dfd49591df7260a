# A waiting correction hides an overrun that a later report completes

- **Found by** an independent tester, a model, on real processes. The bug is open, and predates [the related fix](bug-waiting-decrease-hides-overrun.md).
- **Symptom.** Of 36 units, two cut-off stores sold 29 and 7, and one of them corrected a mistyped count. A connected store's sale of 4 was reported
  after both backlogs. The item ended with no compensation and 4 unlocated units, and the audit passed. Without the mistyped count, 4 were compensated.
- **Cause.** A backlog affects a waiting correction only if the settled balance is negative at its merge. That balance lacks unreported sales, so the
  correction later stops at zero.
- **Failed attempt.** Removing that condition from `Adjustments.addBacklogDebit` passed the unit test. On real processes it fixed only one of two items,
  which different stores had mistyped. The likely reason is that `applyUncoveredCountDecreases` has the same condition for the counting store's own backlog.
- **Test.** `WaitingDecreaseTest.connectedSalesReportedAfterTheBacklogHideNoOverrun` is expected to fail.
