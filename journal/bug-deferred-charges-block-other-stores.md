# One store's deferred charges blocked those of every other store

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** Store 1 had 10,500 pending charges, and was cut off after it had reported a partition. A charge of the connected store 2 was
  sent only after store 1's heal.
- **Cause.** A shard keeps its oldest 10,000 pending charges in memory. The outbox defers those of a store that is not connected, so they filled
  that window, and no later charge was loaded.
- **Fix.** From format version 3, the leader commits `load_charges` with the number of deferred charges, which do not count toward the window.
  A new leader first waits for its grace period of 8 s, because it defers every live store's charges until it has a report.
- **Cost.** A new ledger command. Deferred charges stay in memory; they already counted against their stores' memory limits.
- **Tests.** `regressions/deferred_charges_block_other_stores.py`, which fails without the fix, and
  `RecordStorageTest.deferredChargesDoNotCountTowardTheWindow`.
