# N29: restored hubs refused the stock import of a new store

- **Found by** an independent tester, a model.
- **Symptom.** A store was opened and stocked after the backup. After `store resync --catalog-only`, the repeated `import stock`
  failed, because the hubs lacked the store. The resync then compensated its 20 sales, and a later import gave 100 units for 80.
- **Cause.** Only `Salvage.restartStores` opened missing stores, and `--catalog-only` stops before it.
- **Fix.** `--catalog-only` opens them too.
- **Cost.** One more status request for each store. Like the full resync, `--catalog-only` now fails while such a store is closing.
- **Test.** `NewStoreRestoreTest`.
