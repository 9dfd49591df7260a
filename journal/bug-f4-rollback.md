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
Expected to fail: `undetected_rollback_repeats_charge.py`, in which the store is cut off.

## Format 4

The redesign replaced this with the repository's fence, and so left hubs without a repository unprotected. A report now carries the
position that the shard has acknowledged. A shard that is behind it, or behind its incarnation, records the store and sends no action until
a lossy incarnation begins. The 8 s hold is back for such hubs. The comparison runs in the state machine, so a deposed leader cannot misjudge it.

| Rejected option | Why |
|---|---|
| The store sets a flag after a reply that is behind | One more round trip within the 8 s, and more state at the store |
| Soft state at the leader | Lost at an election or a restart while the store is cut off |
| Mark the shard superseded, or begin the incarnation at once | One faulty store could stop a shard, or reset every session |
| End the hold once every store has reported | One cut-off store defeats it, and it saves at most 8 s after a start |

`RevertedHubsChargeTest` and `regressions/reported_rollback_repeats_charge.py` repeat the charge without the fix.
`known_issues/unreported_rollback_repeats_charge.py` remains: without a report, "the lost hubs sent it" and "they did not" leave equal disks.
