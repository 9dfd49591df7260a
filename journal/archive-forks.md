# Repairing forked archives

## Problem

Hubs fetch history by position, so after a rollback two of them could hold different branches, and one could hold the start of
one and the end of another (a *join*). About 1 in 900 disaster seeds ended that way. The runbook moved one hub's files away, which
lost the operations that only that hub had. The check compared last operations and counts, so equal-sized branches passed.

## Detection

| Option | Verdict |
|---|---|
| Hash the history during the audit's sums | Not built. The salvage's diagnosis would decode every store's whole history at three hubs. |
| A chained checksum of the blocks | Not built. Hubs compact at different times, so their block boundaries differ. |
| **An additive digest in each block header** | Chosen. A range's digest is a sum over headers, plus the two blocks at its ends. Files of release 0.1.0 are decoded once for each process. |

The digest takes 132 of the 900 ns in which a ten-line sale is encoded: thread CPU time, the best of 60 rounds on a busy machine.

## Repair

| Option | Verdict |
|---|---|
| Refuse a fetch that does not continue the receiver's branch | Not built. The hub would archive nothing until a salvage. A store that was verified against another hub, and the scrubber, would still join branches. |
| One hub wins, and the others are salvaged and truncated | Not built. The winner may itself be joined, and list an operation twice or undo a sale twice. Truncation also needs a preserved copy to survive a crash. |
| **Salvage every hub's operations at the conflicting positions, then delete those positions everywhere** | Chosen. Deduplication and void matching are the salvage's own. The append precedes the deletion, so a crash leaves a fork that the next run finishes. |

The price is that undisputed operations also get new positions if one hub lacks them. The index of returns names positions, so a
deletion starts a new scan of the hub's archive.

## Wrong guesses

- **Comparing the hubs with each other is enough.** If the other two refill from a joined hub, all three agree. The history then ends
  like the store's log, and the salvage skipped the pages before that end. Logs are now compared by digest too: before the tills
  pause, and in `audit --dir`. A store node caches each sealed segment's digest. The first comparison decodes its whole log, which
  is not measured at seven days of the peak rate.
- **All three hubs share a join only after two of them are lost.** One seed needed only a partition between the hubs. The old copy was
  verified by a hub that lacked the other branch, and that hub fetched it from a peer before the store's first upload. A retry was then listed twice.
  A store now verifies again when its gateway is beyond what it has verified or served, and a salvage treats a log as a fourth
  history where the archive leaves that log's branch and returns to it.
- **A fenced store stays fenced.** The restart point of an interrupted salvage could reach it just after the next salvage's fence.
  The merge then got 409 until its timeout. It now fences again.
- **A void that the history has twice can lose either copy.** One branch's void undid its sale, and its retry on the other found none. The
  repair moved the sale with one block, and deleted the first void as a duplicate with the next, so the sale counted. It now derives a void then.

## A fork during the upgrade

Version 4 deleted that repair, because a store now uploads only what its home shard has merged. A store of 0.3.0 can still fork the archives, and the
remedy, a refill from one hub, lost what only the others had.

| Option | Verdict |
|---|---|
| Retain the differing pages, and book them | Withdrawn. A hub cannot tell a fork from an altered archive, so it would have booked an altered sale. |
| Retain only what a store uploaded below version 4 | Not built. An altered block of that age would still be booked. |
| Retain them, and list their operations as unconfirmed | Safe, but the audit still fails after an altered archive is refilled, until an operator rejects a sale that never happened. |
| **The same, but drop a page whose missing operations have an archived one's position, time and identity** | Chosen. That is one event with two contents, and the salvage already recognizes an event by its position and time. |

`is_from_archive` moved into the page, where the planner reads it. A hub deletes such a page like any other once its own archive has the operations:
the hub that is kept needs only what it lacks.

Not solved: if every hub has joined both branches differently, no archive matches the ledger, and the audit's differences remain after the refill.
The repository is not compared with the archives, so the remedy ends with a new one. Neither was run.

## A hub that was still refilling

A replaced node had its ledger within a second, and was then ready, so `host promote` took a disk without history. Withholding its
vote until the archive has arrived was rejected: that can take hours, during which one more failure stops the shard. It now votes,
but is not ready, and a marker file makes `host promote` refuse it. The refusal can be overridden, because without a backup that disk is
still the only ledger.
