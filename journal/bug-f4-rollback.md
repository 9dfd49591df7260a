# F4: Rolled-back hubs sent a charge again

Found by an independent tester, a model.

## Symptom

All hubs were reverted in place to disks on which a charge was pending, and it ran twice (`rolled_back_hubs_charge_twice`).

## Cause

A report that revealed the rollback affected only later actions, and the outbox did not wait for any report.

## Fix

From format 3, such a report opens an attempt of every pending action, as a restore does. A node that has just started holds the
earlier actions of a receiver without deduplication for 8 s, in which stores reconnect. If no store that the lost ledger has
acknowledged reports in that time, nothing in the system knows of the rollback: only `host trust` covers that.

## Cost

Those 8 s after a start. Each store that reveals the rollback puts the actions that are then pending in doubt.

## Tests

`RestoresTest.rollbackThatAStoreRevealsOpensAnAttemptOfEachPendingAction`,
`OutboxTest.restartedShardLetsTheStoresReportBeforeItSendsAnEarlierCharge`.
Expected to fail: `known_issues/undetected_rollback_repeats_charge.py`, in which the store is cut off.
