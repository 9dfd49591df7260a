# N60: a feed id depends on the order of salvages

- **Found by** an independent tester, a model.
- **Symptom.** A consumer counted 3 sales, and the ledger 2.
- **Cause.** Of two operations with one identity, the one that is merged second gets the suffix.
- **Fix.** The id of an operation that its store records at format version 3 is a hash of the whole request. A flag in the block says
  so, and released ids are unchanged ([N34](bug-n34-feed-ids-changed.md)). Voids and the bookings of pending lines keep the earlier
  scheme, because a hub can create them too.
- **Cost and limits.** Those of [N78](bug-n78-restore-swaps-charge-keys.md), which uses the same flag.
- **Test.** `regressions/feed_id_depends_on_salvage_order.py`.
