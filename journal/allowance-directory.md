# The roaming allowance table

## Problem

Every store node needs an allowance for each of 12 million accounts, in under 100 MiB of memory in all,
while up to 51,000 balances change a second, over links that flap. As a hash map of longs that is 268 MB
a node (2^24 slots of 16 bytes).

## Options

Only the last was built. The figures of the others are arithmetic, not measurements.

| Option | Bytes an account | Why not |
|---|---|---|
| A filter of 40-bit fingerprints | about 3 | One unknown account in 90,000 would get somebody else's allowance, and about 65 pairs of members would share one. That is a wrong answer. |
| Elias-Fano or Rice coded keys | about 6.2 | 14% smaller than the choice, for a bit-level codec. |
| Hash buckets updated in place | 9 or more | 5,100 changes a second dirty 5,100 pages, on each of 5,400 nodes whose disks also serve Raft. |
| One base file, rewritten when a table of changes fills | 7 | With 200,000 changes in memory: 86 MB rewritten every 40 s. |
| **Sorted segments with tiered merges** | **7.2** | |

A page holds 512 accounts: the gaps between keys at one byte width, and a byte that indexes the page's
distinct allowances. Consecutive account numbers need a one-byte gap, so 2 bytes an account.

## Measured

`AllowanceCostTest`, 12 million random 19-digit accounts, 8 shards, on the simulator:

| Changes a second | Link, bytes a second | Disk |
|---|---|---|
| 0 | 300 | 86.1 MB |
| 5,099 | 46,740 | 98.6 MB |
| 51,063 | 417,667 | 128.8 MB |

Heap after loading the last state: 0.60 MB. The 300 bytes are empty segments. They are needed: a store
forgets a redemption only when the directory's index passes its merge, even if no allowance changed.

## Decisions

- **One replica class for every node.** A segment is labelled with the range of Raft indexes whose changes
  it holds. Any segment that covers the index after the client's will do, so a hub, a gateway and a store's
  leader all serve from whatever files they have, and no history of batches is kept for slow clients.
- **Resume by key, not by offset.** The first sketch resumed at a byte offset of a named segment. A server
  that merged its files, or a switch to another hub, would then restart a 10 MB transfer, and a flapping
  store might never finish. Pages of different segments can be mixed if the result takes the least of their
  indexes: an allowance may be newer than the index says, which only counts a redemption twice.
- **Merge late.** Merging two files as soon as their sizes match is usual, but a store one second behind
  would then fetch the whole merged file, and after a merge into the base all 1,800 would. Files are merged
  only when they are at most four times the size of everything newer.
- **No diff after a restart.** A hub that restores a snapshot could compare it with its directory and
  publish the difference. That is wrong: a value that went from A to B and back is not in the difference, and
  a store that fetched B from another hub would keep it. The hub fills the gap from the other hubs instead,
  and publishes a full segment only if they cannot.
- **A replayed change is not published.** At first a restarted hub's next segment held every change since its snapshot,
  or the whole shard if it had none, and every store fetched that. An unrelated change of timing made the existing test show it.
- **Appends are not synced.** A sync a second on each shard would compete with Raft's. A file is synced
  when it is sealed, about twice a minute; a power loss costs the changes since.
