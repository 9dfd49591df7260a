# A resync at format version 1 deleted the log that a second restore needed

- **Found by** a model, as a lead from the simulation, and reproduced on real processes.
- **Symptom.** A store at format version 1 sold, the hubs were restored, and the store was resynced, against the upgrade steps of 0.2.0. After a second
  restore to before that sale, the store recorded nothing until its upgrade, and the sale was lost.
- **Cause.** At version 1, a restart deletes the store's log. That is the result of a committed command, which nodes of 0.1.0 apply too, so it cannot
  change.
- **Fix.** `Salvage.restartStores` refuses such a store before it pauses any till. Nodes of 0.2.0 do not report their format version, so all three must
  answer instead.
- **Cost.** Such a store needs all three nodes before a resync or a salvage, so a lost node must be replaced first. Until then it sells its slices, unless
  it is superseded. `/v1/log-summary` has one more field.
- **Limit.** The fix cannot bring back a log that the command of 0.2.0 has deleted. After the store's upgrade, a resync names the missing positions.
- **Tests.** `regressions/resync_keeps_release_1_log.py`, and in `UpgradedStoreRestoreTest`: `saleBeforeAResyncAtVersion1SurvivesASecondRestore`,
  `rolledBackStoreAtVersion1IsSalvagedAfterItsUpgrade` and `storeAtVersion1KeepsSellingAfterASecondRestore`. The last replaces a test that expected the
  restart which is now refused. `upgradeLetsASealedStoreRestartAndReportsItsMissingSale` checks the limit.
