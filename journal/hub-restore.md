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
- **The allowance table is ahead of the restored ledger**, and would ignore it until its Raft index had caught up. Each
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

The restore and node-replacement tests moved from a local cluster into `RunbookTest`. A model's review compared them with the
earlier forms, by reading and without planted bugs: every assertion is kept, and the replaced nodes are now killed. The
harness skipped a `systemctl` command that it did not know, so a changed runbook could have restarted nothing. It now fails.

## What the lost ledger had already done

A restore paid a supplier without deduplication twice, signed one account up twice, and lifted a product recall. Each came
from treating the backup as the whole past. The options were compared by argument.

| How a shard learns of the restore | Verdict |
|---|---|
| The resync tells it | Too late. A store without new directives reconnects by itself, and the backup's pending actions leave at the first election. |
| A store's report shows that it is behind | Too late for pending actions as well. Kept for hubs whose disks are rolled back in place, where nothing else can tell. |
| `host trust` leaves a file, and the node commits `record_restore` first | Chosen. The previous command's time dates the backup. |

- **No new state for a replayed action.** It gets an open attempt, dated at the backup. The outbox's rule for a lost reply then
  resends it within the receiver's window, and makes it `in_doubt` beyond.
- **The record expires every session.** "The store's next report" would have been no boundary: a renewal is not committed, so
  the next one could be a day later, with a new charge. A fence is exact, and precedes the release of the outage's charges.
- **A replayed notice is always in doubt.** Its key has a new id and time. A key of store, epoch and item would not help,
  because another order of merging gives the overrun to another store.
- **Duplicate signups are listed, not prevented.** Refusing signups until every store has replayed lets one dead store stop
  them all. "The key exists" is no evidence either: a backup between an intent and its outcome gives the same. So after a
  restore the shard records which store created each key.
- **Blocks are a union over the replaying stores.** Their lists have no common version. A wrong block costs sales, and is
  printed; a wrong unblock sells a recalled item.

The price is false doubt: a move of the hubs looks like a restore, and so does an overrun of the outage itself.

The resync has since become a case of the [salvage](salvage.md), and a restarted store keeps its outcomes.
