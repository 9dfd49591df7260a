# F5: a resync leaves unsent charges in doubt (open)

- **Found:** by an independent tester. With a supplier that cannot deduplicate, 5 charges that were queued during the outage did not run.
- **Cause:** `HistoryReport.addIfCharge` never sets `is_queued`, because the history does not show which charges the store has released.
- **Fix:** none yet. The salvage would have to pass the sealed store's queue to the first merge.
- **Cost and limits:** the charges are listed as `in_doubt`, and an operator can retry them.
- **Test:** `RestoreOutageTest.chargeThatWasQueuedDuringTheOutageRuns`, expected to fail.
