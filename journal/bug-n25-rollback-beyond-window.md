# N25: a rollback beyond the deduplication window charged twice

**Found by** an independent tester of the fixes, a model.

**How it showed.** With a window of 24 hours, hubs that were reverted two days later sent a pending charge at once, under a
key that the supplier had forgotten.

**Cause.** F4's fix held a restarted node's earlier actions only for a receiver without any window.

**Fix.** It holds every action that is older than its receiver's window.

**Test.** `OutboxTest.restartedShardLetsTheStoresReportBeforeItSendsAnEarlierCharge`.
