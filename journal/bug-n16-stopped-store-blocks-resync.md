# N16: one stopped store made a resync repair nothing

- **Found:** by an independent tester.
- **Cause:** `StoreRestartCommand.planRestarts` failed before any repair if one store had no quorum.
- **Fix:** the command repairs the other stores, and then fails with the same message.
- **Cost and limits:** `--catalog-only` still needs every selected store, because each may have items that the others lack.
- **Test:** `UnreachableStoreTest.resyncRepairsTheOtherStoresAndFails`.
