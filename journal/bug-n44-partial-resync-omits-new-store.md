# N44: partial resync omits new store

- **Found by** an independent tester, a model.
- **Symptom.** `store resync --stores` leaves out a store that opened after the backup. Sales of its goods and gift cards are
  compensated, although they were covered.
- **Cause,** by reading. `Restores.isAnyStoreReplaying` sees only sessions, and `StoreRestartCommand` opens only the selected
  stores. It should open every store of the deployment.
- **Fix.** None yet.
- **Test.** `partial_resync_omits_new_store.py`, which is expected to fail.
