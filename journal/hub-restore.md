# Restoring the hubs from a backup

The first plan was to copy the data directories back, trust them, and let the stores report again from the restored
cursors. On real processes that failed: each store had applied directives that the restored shard had never issued, the
shard rejected every report as malformed, and the stores stayed in recovery. Accepting those reports would be worse. The
ledger does not know the grants made since the backup, so it would grant the same units again.

| Option | Verdict |
|---|---|
| A resynchronization in the session protocol: the store drops its slices, and reports from the restored cursor | Tills need not pause. But old reports hold releases, intents and charges of the lost ledger, each needing a second meaning. Not built. |
| Stop, wipe and format every store, and rebuild it from the archive | Built first. It needs commands on 5,400 hosts. A sale between the operator's last check and the stop is lost, and only the operator knows. |
| The same rebuild, with the running store taking the seed itself | Chosen. It reuses the rebuild's merge and the store's reaction to a shard that is ahead of it. |

`store resync` fences each session with a higher epoch, which makes the store seal its log. The store drops that log only
for a seed whose archived position equals its own, so the check that was the operator's is now in the state machine.

- **Stores accept no admin token**, and a till token must not be able to stop a store. So the hub starts every step.
- **Two rebuild calls, `merge` and `restart`.** With one, the first store would sell from a balance that lacks the other
  stores' sales. The seed's target also keeps an old copy of a store from taking a seed meant for new nodes.
- **Items are named by index.** Creating the missing items by hand in another order would have booked sales on the wrong
  items, and the audit would have agreed. The command now copies the order from the stores, and compares checksums.
- **The allowance directory is ahead of the restored ledger**, and would ignore it until its Raft index had caught up. Each
  store node deletes its copy once.
- **A wrong guess: the hubs' own copies match their backup.** A node mirrors every shard's directory, and a backup stops the
  nodes at different times. With one shard backed up later, two of three stores got an allowance of 384 for an account with no
  points. `host trust` now deletes a hub node's copy. It cannot tell a restore from a move, so a move costs a full transfer too.
- **Deleting once was not enough.** An idle leader asks its followers for pages, and one that had not applied the resync yet gave
  it the lost ledger's again. A follower now answers after a read barrier. An epoch in the request would have changed the protocol.
- **A wrong guess: a restarted store can sell once one shard has answered.** `ResyncTest`, whose tills retry throughout, got
  final `unknown_item` refusals, because the other shard's catalog had not arrived. A store that has taken a seed now
  answers 503 until it is connected to every shard. A rebuilt store had the same defect.
- **A rebuild decoded the store's whole history**, to find queued charges. It now starts at the last block with a merged
  operation in connected mode.

The cost is a pause at every store, and that retries of earlier operations get 410. Hub-side changes since the backup are
lost under every option. The command has run with one store on real processes and three in the simulation, not with 1,800.

Only two hubs are backed up and trusted. The copies are made at different times, so with three, the two older ones could
elect a leader in a term for which the newest holds other entries.

The restore and node-replacement tests moved from a local cluster into `RunbookTest`. A review compared them with the
earlier forms, by reading and without planted bugs: every assertion is kept, and the replaced nodes are now killed. The
harness skipped a `systemctl` command that it did not know, so a changed runbook could have restarted nothing. It now fails.
