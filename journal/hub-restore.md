# Restoring the hubs from a backup

The first plan was to copy the data directories back, trust them, and let the stores report again from the restored
cursors. On real processes that failed: each store had applied directives that the restored shard had never issued, the
shard rejected every report as malformed, and the stores stayed in recovery. Accepting those reports would be worse. The
ledger does not know the grants made since the backup, so it would grant the same units again.

| Option | Verdict |
|---|---|
| A resynchronization in the session protocol: the store drops its slices and catalog, and the shard its record of them | The best result, since tills need not pause. It adds a rarely run path to both state machines. Not built. |
| Let the stores upload their history, then rebuild each store from the archive | Chosen. The archive refills by itself, and a rebuild already merges archived operations beyond the cursor, zeroes the slices and fences the old session. |

The cost is a pause and a reformat at every store, and that retries of earlier operations get 410. Hub-side changes
since the backup are lost under either option.

Only two hubs are backed up and trusted. The copies are made at different times, so with three, the two older ones could
elect a leader in a term for which the newest holds other entries.
