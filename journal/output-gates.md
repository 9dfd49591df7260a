# What waits for the backup

## Problem

A restore loses the end of each log. Whatever left the hubs from that end was repeated or contradicted afterwards: charges
ran twice, and feed entries got second ids (R25, R42, R44, R48).

## Decisions

- **Answers.** `OutputGate` holds every answer but a fencing token's and the backup's own configuration. The first plan
  exempted blocks, since a recall must not depend on the repository. That would acknowledge a block that a restore can
  lose. So a block takes effect at once, and only its answer waits.
- **Charges.** The committed attempt is backed up before its request leaves. The 8 s that a restarted shard waited for
  stores to reveal a rollback are deleted: a superseded shard fails the gate.
- **The feed.** Waiting for the replica's applied index would make every poll wait, and fail a stale read at an isolated
  hub. Instead each entry has its log index, and a page ends before the first that is not backed up. A poll without new
  entries asks nothing. A current read that would be empty only because of the gate gets 503: a last page with no
  `lagging_stores` promises that the consumer has everything.
- **Compensations and other reads** do not wait, so P5 holds while the repository is down. Their ids skip at a restore.
- **Lossy restores.** `RestoreDetector` rewound a cursor to the archived positions of whichever node recorded the restore,
  and `ReusedPositionDetector` compared rebuild times. Both are deleted. A cursor has the time of each shard's last lossy
  restore, and a later one rewinds that shard's stores to 0. This repeats more entries than 0.3.0 did.

## A first import reported skipped rows

The importer repeated a batch after a leadership handover, and the second attempt skipped the rows of the first. The
ledger cannot tell "created by this run" from "existed before" by the rows alone. A batch now has an `Idempotency-Key`, each
of its commands an id from that key and its rows, and the shard returns the recorded result.

## R56: a late unblock

Two histories send the same bytes: a proxy delivers an abandoned unblock after a later block, or an operator unblocks
after that block. Only a precondition tells them apart. Requiring `If-Match` would break documented clients, so it stays
optional, and the case without it is a limit.
