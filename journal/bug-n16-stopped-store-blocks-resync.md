# N16: one stopped store made a resync repair nothing

- **Found:** by an independent tester.
- **Cause:** `StoreRestartCommand.planRestarts` failed before any repair if one store had no quorum.
- **Fix:** the command repairs the other stores, and then fails with the same message.
- **Cost and limits:** `--catalog-only` does the same, because each store's catalog is a prefix of the lost one. No new item may be
  created until it has read every store, and it says so (`catalogOnlyResyncReadsTheOtherStoresAndFails`).
- **Test:** `UnreachableStoreTest.resyncRepairsTheOtherStoresAndFails`.
