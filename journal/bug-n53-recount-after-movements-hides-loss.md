# N53: recount after movements hides loss

- **Found by** an independent tester, a model.
- **Symptom.** Deliveries and sales cancel out between two counts within an hour. The second is taken for a correction, so its
  loss can stay in the balance.
- **Cause,** by reading. RecentCounts.takeCorrectedCount tests only that the record's value is equal.
- **Fix.** None yet.
- **Test.** `recount_after_movements_hides_loss.py`, which is expected to fail.
