# Snapshots

## Problem

A shard has hundreds of MB in memory, and a store up to 2 GB of event log and outcomes on disk. Neither may stall commits while
it is saved or sent, and a transfer can outlast several snapshot intervals.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| MicroRaft's chunks | Built on the Raft thread, and kept on the heap. A newer snapshot restarts a running transfer, so a slow one never ends. |
| One file that includes the state files | A store would rewrite 2 GB every 10 minutes. |
| **An image of the memory, and a manifest of file prefixes with a checksum per block** | |

The block checksums do four jobs. A new snapshot reads only the bytes appended since the last. A sender cannot spread a flipped
bit. A receiver copies the blocks that it already has: in `SnapshotTest`, a follower with a 5 MB file fetches under 0.5 MB. And
a broken transfer, or a repair, resumes at block level.

The sender keeps the files open and pins its log, so newer snapshots do not disturb a transfer. An install stops MicroRaft,
moves the files, and starts it again by the same code as a restart. A test cuts the power at every disk operation of an install.

## Measured

One shard with 400,000 items and 12 million accounts (832 MB by `state_size_bytes`), three processes, 25 ms round trips. One client
committed an account at a time through the leader's HTTP API. The 32-core machine was shared, at a load average of 32.

| Phase | Duration | Commits | p50, ms | p99, ms | Longest, ms |
|---|---|---|---|---|---|
| Quiet | 5.0 s | 126 | 32.7 | 53.4 | 54.0 |
| The leader writes a snapshot (101 MB compressed) | 2.5 s | 53 | 33.3 | 61.2 | 61.2 |
| A wiped follower is restored | 7.2 s | 168 | 34.5 | 63.6 | 72.8 |
| The same again | 7.9 s | 191 | 34.0 | 60.0 | 64.0 |

The snapshot row leaves out the first 0.3 s, in which the import that caused it was draining. That includes the capture, which
held the loop for 22 to 44 ms in five snapshots. Of a restore, 2 s is the transfer and 5 to 6 s is loading the image and the log.

Loading runs on the restored node's loop, because the state machine is confined to it. That node is not ready anyway, but it is
also a gateway, so its stores use another hub meanwhile.

## Damage

The first plan sent a node with a damaged snapshot through the rejoin gate. But a leader finds such damage when it serves a
follower that is itself gated, and two gated nodes never recover. A damaged snapshot loses no vote and no entry, so the node keeps its
log and fetches from either peer, with or without a leader. The damaged files are moved aside, not deleted.

## A model's review of the install test

`survivesAPowerLossAtEveryStepOfAnInstall` was changed after a failure, before its first commit, so a reviewing model that had not written
it judged it against its name. It was **too weak**. A sender keeps its log for 60 s after a transfer, so only 3 of its 51 iterations
installed a snapshot; the others caught up from the log. It now waits for that timeout, asserts a transfer in every iteration,
restarts the node without a peer that could hide damage, and interrupts each step twice. The install itself had no bug.

| Planted bug | Before | Now |
|---|---|---|
| No fsync of the downloaded files; of the state files alone; of the manifest | Caught | Caught |
| No fsync of the download's state directory | Missed | Caught |
| No fsync of the directories between moving the files and the manifest | Missed | Caught |
| The manifest moves before the files | Missed | Caught |
| The log is reset before the download is committed | Missed | Caught |
| A repeated install fails on a file that has moved | Missed | Caught |

Removing the fsync after the manifest's move changes nothing, because loading the manifest repeats it.
