# The feed labels a cancelled find as a count

- **Found by** an independent tester, a model: `feed_labels_cancelled_find_as_count.py`.
- **Symptom.** A backlog with a count and a find had one adjustment, with the reason `count`.
- **Cause.** A sum chose one reason for its whole derived change.
- **Fix.** The cancelled finds get an entry of their own.
- **Test.** `SoldGoodsTest.aCancelledFindHasItsOwnReasonBesideACount`.
