# F5: a resync leaves unsent charges in doubt

- **Found by** an independent tester, a model. **Open.**
- **Symptom.** With a supplier that cannot deduplicate, 5 charges that were queued while the hubs were lost became `in_doubt`, and did not run.
- **Cause.** The history does not show which charges the store has released, so `HistoryReport.addIfCharge` never sets `is_queued`.
- **Failed attempt.** Treating the charges in the store's queue as unsent paid one twice: a store that was rolled back with the hubs
  has a charge in its queue that the lost ledger sent.
- **Why it stays.** After a rollback below the file system, the store's disks and the hubs' backup can be the same in both cases. Only the
  supplier knows the difference, and it has no query. `in_doubt` names each such charge, and an operator can retry it.
- **Tests.** `RestoreOutageTest.chargeThatWasQueuedDuringTheOutageRuns`, expected to fail, and `chargeInTheQueueOfARolledBackStoreIsNotSentAgain`.

## Why no record can decide it

Take the hubs' backup B, and the disks D of a store that has queued a charge in a cut.

| History | Events | The supplier has the charge |
|---|---|---|
| 1 | The hubs are lost. B is restored, and the store restarts from D. | No |
| 2 | The cut heals, and the charge runs. B is restored, and the store's volumes are reverted to D. | Yes |

Every node starts from the same bytes in both, whatever it has recorded, so it sends the charge in both or in neither. Sending pays twice in
history 2. Requiring that the store's processes have run since the charge was queued would separate the two tests, but not a store whose VMs
resume from memory snapshots. That would trade a listed charge for a silent double payment, so it was not built.
