# Migrating the hubs to format version 4

## Problem

Version 4 deletes the ledger code of versions 1 to 3, but a stopped hub of 0.3.0 has a log tail that only that code can
apply: a clean stop wrote no snapshot. The three logs of a shard can also end at different entries, and the commit index on
disk is only a lower bound, so no node knows alone which of its last entries were acknowledged.

## How the old code runs

| Option | Result |
|---|---|
| Keep the old ledger for one release | About 4,000 lines stay. Rejected by the design. |
| A source file, run with the old jars | Needs a compiler, and hosts have only a runtime. |
| A class compiled against this release, run with the old jars | Breaks silently whenever either API changes. |
| **The old `Ledger` in its own class loader, behind this release's `StateMachine`** | Chosen: about ten reflective calls. The log and the snapshot files are read and written by current code. |

The commands that the migration adds are written in the Protocol Buffers text format and parsed by the old schema, so they do not
depend on the new one. They expire every session, which is what the stop does anyway, and that ends every waiting decrease. The
current ledger then opens the image before any file changes, so the rules of what can be converted exist once, in its reader.

## Which log wins

| Option | Result |
|---|---|
| Each node converts up to its commit index | Loses acknowledged entries beyond it. |
| Each node converts its whole log, and Raft elects | The hub that stopped last usually has entries that no other has. It now holds them as committed, so the fork detector preserves them and the audit fails. |
| The three commands run Raft among themselves | No extra step, but a second node program with its own termination protocol. |
| The operator compares the positions | One wrong choice loses acknowledged writes. |
| **The hosts exchange small files, and each computes the same choice** | Chosen. It is Raft's election rule over at least two intact disks. One machine needs no files. |

These were compared by reasoning; only the last was built. The losers refill from the source instead of converting their own
logs, so the replicas are equal by construction.

A first draft checked the conversion only when it migrated. With several hosts, a peer could then have given up its log before the
source refused an unfinished repair. `--save-positions` therefore converts every node once as a trial, and the file carries the refusal.

## What the tests found

`ReleaseUpgradeTest` migrates each of the three releases host by host, after a clean stop, and after a kill. Only the run with
tills selling found a bug: a store of 0.1.0 healed and raised its version while it sold, so one sum mixed both formats, and the
shard credited the 1,496 older sales again. The audit passed. A chain that is upgraded while idle never has such a sum.

`OldCopyRestoreTest` found that a store's reset recreates a lost item and merges its sales before the operator can import it
again, so the row was skipped and the item kept the wrong unit. Such an item now takes its row until `finish-restore`.

## Not done: short-lived HTTPS certificates

A till checks no revocation list, so it trusts a stolen store certificate until that expires. A short lifetime would bound that,
but a store must sell through a cut of any length, and it cannot renew during one. To a till, a thief with an expired certificate and
a long cut-off store with the same certificate are the same handshake. Release 0.3.0 removed the expiry for tills for that
reason, so the known issue stays, and replacing the authority remains the remedy.
