# Open: a store at format version 1 stays sealed after a second restore

- **Found by** a model, as a lead from the simulation. It was reproduced there, and not on real processes.
- **Symptom.** A store at format version 1 sells, the hubs are restored, and the store is resynced, against the upgrade steps of 0.2.0. The hubs are then
  restored to before that sale again. The second resync fails with "store 1 did not connect", and the store records nothing. After an upgrade of its
  nodes a resync restarts it, and reports the missing positions. The sale is lost.
- **Cause.** At version 1, a restart deletes the store's log. The second restore leaves a history that the log cannot continue, and
  `StoreState.isCoveredBy` accepts only a history that ends at the log's position.
- **Not fixed.** Both rules are results of committed commands of version 1, which nodes of 0.1.0 apply too, so neither can change. Two other ways were
  rejected by argument, and not built. A leader could commit a restart point with a false archived position, but that would delete the log again, with the
  outcomes that retries need. A resync could refuse such a store, but then one with a lost node, which cannot change its version, would stay cut off.
- **Test.** `UpgradedStoreRestoreTest.storeAtVersion1RestartsAfterASecondRestore` and `saleBeforeAResyncAtVersion1SurvivesASecondRestore` are expected
  to fail. `upgradeLetsASealedStoreRestartAndReportsItsMissingSale` checks the remedy.
