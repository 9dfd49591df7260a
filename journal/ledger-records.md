# Records that the ledger keeps for ever

## Problem

Compensations, feed entries, adjustments and external actions were lists in memory, copied into every snapshot. They
cannot expire: an `Idempotency-Key` is remembered for good, and a rebuild must know which charges were sent.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Expire them after some days | A repeated adjustment would apply twice, and the feed would lose its start. |
| An embedded database | A state file must be append-only, equal on every replica, and work on the simulator's disk. |
| Sorted runs with merges | A merge of millions of keys would run on the event loop. |
| A copy-on-write trie | By arithmetic, over 500 bytes of nodes for each key. |
| **A hash table chained through one append-only file** | A lookup of an absent key reads one header per 262,144 entries. |

Lists are pages of 64 records in the same table. An action changes several times, so it stays in memory until its page
has no pending action, and the page is then written once more.

## Measured

One shard in one process, with adjustments that have UUID keys, on a shared machine and a warm page cache.

| Adjustments | Apply, µs | Heap of the process, MB | Snapshot, MB | Capture, ms | File, MB |
|---|---|---|---|---|---|
| 100,000 | 15 | 27 | 0.6 | 24 | 19 |
| 1,000,000 | 10 | 27 | 1.7 | 39 | 193 |
| 4,000,000 | 25 | 27 | 2.0 | 43 | 774 |

The capture copies the bucket heads on the event loop, in code that has barely run; it stops growing once every bucket is
in use. Pending actions first stayed in memory, so a chain without a supplier URL accumulated its charges there. Memory
now has the oldest 10,000 of each receiver: with one window for both, unsent charges would have blocked the notices.
