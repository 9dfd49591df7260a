# Excess returns over all retained history

## Problem

A hub node kept the reversals of its latest 250,000 or so reversed sales in memory. A second return of an older sale was
checked alone, and its excess was missed without a sign. After 3.9 million returns, the node found 44 of 1,000 planted
second returns. The seeded simulation could not have noticed: it never read `GET /v1/discrepancies`. It now compares each
hub's list with the tills' record.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| `RecordFile`, keyed by the sale | Its bucket count is fixed. A lookup of an absent key, the usual case, took 5 µs at 1 million entries, 23 at 4 million and 79 at 16 million, from a warm page cache. A node gets 3 million a day at peak. It never shrinks after a prune. |
| The store's `SegmentIndex`, or the directory's pages | The first is one table for each sealed segment, so a lookup over 400 days probes them all. The second holds 256 distinct numbers a page, and no records. |
| A new hash table that grows, or sorted runs | A storage engine with splits or merges, and a compaction for pruning. |
| A filter of reversed sales, and the archive for their earlier reversals | Those are at other stores, so on other nodes, and no header says in which block. It needs an index anyway, and a new RPC. |
| A durable index with checkpoints | It would end the scan after a restart. But each node's index depends on the archives of all nodes of its hub, which a restore takes from different times. |
| **One file for each 32,768 positions of the sale's store** | A check must find the sale in the archive anyway, which yields its position. So the archive is the hash table, a lookup reads 8 KB, and a prune deletes whole files. |

The files are scratch space. A node already scanned its archive at every start, so it starts with an empty index, never
syncs, and keeps each file's size and checksum in memory. A crash, a restore and a rebuilt store then need no code, and a
lost or corrupt file takes the path of a restart: a new incarnation.

## Measured

One finder on a real disk and event loop, without the scanner, which did not change. The archive had 38 stores of 720,000
ten-line sales (507 MB), one node's share of the storm. Six cores of a shared AMD EPYC VM, G1, a warm page cache.

| | Before | After |
|---|---|---|
| 136,800 returns (0.5%): time, median and range of 6 runs | 17.0 s (16.0 to 19.9) | 18.0 s (14.4 to 22.2) |
| The same: retained heap; longest delay of the event loop | 97 MB; 155 to 232 ms | under 1 MB; 17 to 33 ms |
| 3.9 million returns: time, 3 runs | 55 to 62 s | 44 to 48 s |
| The same: retained heap; longest delay of the event loop | 178 MB; 534 to 630 ms | under 1 MB; 76 to 87 ms |
| The same: index files | none | 185 MB |
| The same: planted second returns found, of 1,000 | 44 | 1,000 |
| One return of a random old sale | 9 to 10 ms | 7 to 11 ms |

The 3.9 million also ran in a heap of 256 MB, in 50 s. The time of a return barely moved, because both forms decode the
sale's block. The event loop gained because the comparison moved to the background thread.

## What else was needed, and wrong guesses

- **Backpressure.** The old bound on memory discarded unchecked reversals. A finder now refuses a batch while about 250,000
  are unchecked, and the scanner repeats its round.
- **A missing sale has no position, so no file.** A file of such reversals for each store would be read in every round, and
  a store could grow it without limit. They stay in the list, where they belong anyway. The list evicts, though, and a
  refill or a long cut can overflow it for a while. So a list that has halved since its last eviction starts a new incarnation.
- **A wrong guess: restart the search when the evicting store has capacity again.** An entry counts against the store of its
  last reversal, so entries move between stores during every scan, and the search could restart for ever. The total falls
  only when sales arrive or are pruned. The price: `unlisted_returns` stays until a restart if most of the list is permanent.
- **A wrong guess: a prune can simply restart the search.** All three hubs prune together, so all would answer 503 for a
  whole scan, daily. A prune rechecks only the listed sales.
- **After a first prune, no missing original was listed again.** A pruned block keeps each till's highest sequence, which
  tells a pruned sale from an unknown one. A node that was still refilling then took a retained sale for
  pruned if its till had used a higher sequence before the prune's boundary. Such a reversal now waits until the archive has
  caught up with the ledger, and is checked again. Waiting before every check would delay each read of a chain that prunes;
  remembering every such reversal would take unbounded memory.

## Left

By arithmetic, not measured: the search for an old sale reads the header of every later block of its store, 87 a day at
peak. That was so before. The scan after a restart was [removed later](archive-restart.md).
