# K6: restored hubs accepted items and signups before their resync

- **Found by** a model's review of the documented limits.
- **Symptom.** A new item took the catalog index of a lost one, and the resync failed. An account was signed up twice.
- **Cause.** A shard cannot tell a restore from a move, and so served both alike.
- **Fix.** From format version 3, the stores' [watermarks](bug-n45-moved-hubs-defer-compensation.md) tell. A shard refuses a new item
  with 409 while a replaying store has a larger catalog, and a new signup while a store that is ahead awaits its resync. Until the
  stores have reported, for at most 10 s after the first one, a new item gets 503 and a signup is refused.
- **Failed attempt.** c6736f0f refused both until a resync had run, so one unreachable store blocked them after a move.
- **Cut-off stores.** Once a restore is proven, a shard also refuses new items until every store has reported, and new signups until every
  store that is ahead or has not reported has had its signups copied, or is rebuilt or retired. A resync copies them from every store that
  answers the operator, even one that it leaves out. A store that nobody can reach therefore stops both for the whole chain.
  Tests: `signupThatOnlyACutOffStoreKnowsIsNotAcceptedTwice` and `itemThatOnlyACutOffStoreKnowsIsNotReplacedIfAnotherStoreIsAhead`. 
  `PendingResyncTest.restoredHubsCreateItemsAfterARebuildAlthoughNoStoreReports` asserted the acceptance that is this bug, and now rebuilds all three stores.
  `signupsResumeAfterAResyncThatLeavesAStoreOut` now also runs the command's step that copies the signups.
- **Open.** If no reachable store has seen anything after the backup, the shards' state and input equal those of a move with one store cut off.
  Only refusing after every move would fix that, which breaks the released runbook (`PendingResyncTest.movedHubsServeEverythingWhileAStoreIsCutOff`).
  Expected to fail: `itemThatOnlyACutOffStoreKnowsIsNotReplaced` and `signupIsNotAcceptedTwiceAlthoughNoReachableStoreIsAhead`.
- **Cost.** After a move, hubs that no store reaches create no item.
- **Tests.** `RestoreKnownIssuesTest.itemCreatedBeforeTheResyncDoesNotReplaceALostOne` and `signupIsNotAcceptedTwiceBeforeTheResync`,
  and `PendingResyncTest`.
- **Changed tests.** The simulation cannot run the command's catalog recovery, and imitated it with plain `PUT`s or imports, which are now
  refused. `ResyncTest`, `CompleteReadTest` and `HubWorkload.repeatImports` send the command's own request, with `recovered=true`.
  `HubRestoreTest.signupThatBothLedgersAcceptedIsListed` builds the open case, because only then is the second signup accepted.
  No assertion changed.
- **Regressions,** found by a tester, a model, and fixed. The 10 s began only with a report of a store of the backup, so without one the refusals
  never ended: any report or rebuild now starts them, and the 503 names `recovered=true`. The resync of release 0.2.0 got 409 for its own
  `PUT`: that request now counts as a recovery.
- **A further regression,** found by a tester, a model, and fixed. A restore or a move under 0.2.0 counted as proven after the upgrade, so one
  uninstalled store stopped all signups and new items: `UpgradedChainRepairTest.restoreBeforeTheUpgradeStopsNoSignupOrNewItem`.
- **Also open.** A shard ignores the reports of a store that opened after the backup, so its signups can be repeated before the resync.
