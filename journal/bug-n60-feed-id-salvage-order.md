# N60: a feed id depends on the order of salvages

- **Found by** an independent tester, a model.
- **Symptom.** A consumer counted 3 sales, and the ledger 2.
- **Cause.** Of two operations with one identity, the one that is merged second gets the suffix.
- **Fix.** None has been tried. While a restored history has only one of the two sales, nothing shows that the other exists, so only an id of
  the whole request is independent of the order. That changes the released ids ([N34](bug-n34-feed-ids-changed.md)), unless each operation says
  which scheme it uses, which needs a new version of the archive's blocks.
- **Test.** `feed_id_depends_on_salvage_order.py`, which is expected to fail.
