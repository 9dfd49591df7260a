# N60: a feed id depends on the order of salvages

- **Found by** an independent tester, a model.
- **Symptom.** A consumer counted 3 sales, and the ledger 2.
- **Cause.** Of two operations with one identity, the one that is merged second gets the suffix.
- **Fix.** None has been tried.
- **Test.** `feed_id_depends_on_salvage_order.py`, which is expected to fail.
