# G8: a restore silently lost a retired store's sales

**Found by** an independent tester, a model.

**How it showed.** A store sold 20 units after the hubs' backup, and was retired. After the restore, the resync and `audit --strict` exited 0
without those sales.

**Cause.** Both examined only the deployment's current stores.

**Fix.** The deployment's secrets keep the till token of every store that it ever had. `RemovedStores` finds those that have no nodes and are not
retired at the hubs. The audit, the salvage and the resync name them, and exit 1 until `store retire --lost` has merged their disks. That
command now also takes a store that the backup precedes.

**Test.** `ArchiveTest.retirementThatTheHubsLackFailsTheAuditAndTheSalvageUntilItIsRepeated`.
