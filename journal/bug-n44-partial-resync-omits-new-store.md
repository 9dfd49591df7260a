# N44: partial resync omits new store

- **Found by** an independent tester, a model.
- **Symptom.** `store resync --stores` leaves out a store that opened after the backup. Sales of its goods and gift cards are
  compensated, although they were covered.
- **Cause,** by reading. `Restores.isAnyStoreReplaying` sees only sessions, and `StoreRestartCommand` opens only the selected
  stores. It should open every store of the deployment.
- **Fix.** A resync or a salvage first opens every store of the deployment that the hubs lack, also one that it leaves out or that has
  been retired since, with `PUT /v1/stores/N?restored=true`. The shards then wait for its operations. For the same reason,
  `store add` no longer takes the number of a store that only the hubs lack.
- **Test.** `regressions/partial_resync_omits_new_store.py`.
