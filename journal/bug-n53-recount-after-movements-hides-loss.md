# N53: recount after movements hides loss

- **Found by** an independent tester, a model.
- **Symptom.** Deliveries and sales cancel out between two counts within an hour. The second is taken for a correction, so its
  loss can stay in the balance.
- **Cause,** by reading. RecentCounts.takeCorrectedCount tests only that the record's value is equal.
- **Fix.** A report says whether any operation on the item precedes or follows each count, and any such operation ends the window.
- **Cost.** Format version 3. Two flags in each count of a report.
- **Test.** `CountCorrectionTest.movementsThatCancelOutEndTheCorrectionWindow`, for every split of the log; `ReportSplitTest`;
  `regressions/recount_after_movements_hides_loss.py`.
