# The store's event log and outcomes

## Problem

A store keeps 7 days of outcomes, 20 million at peak, in a process of under 100 MiB that starts in 2 s. Sequences have
gaps and arrive out of order. Every replica must answer a lookup alike, a snapshot must bring the outcomes with it, and
the same code must run on the simulator's disk.

## Options

Only the last was built. The others were ruled out by arithmetic or by a constraint.

| Option | Why not |
|---|---|
| A hash map in memory | At 16 bytes an entry, 320 MB. |
| RocksDB | Native I/O cannot run in the simulation, its files differ between replicas, and its caches cost each of 5,400 processes memory. |
| One hash file, updated in place | A snapshot could not name a prefix of it, and a torn page would lose old entries. |
| A Bloom filter per segment | 25 MB at 10 bits an entry. |
| Append-only segments, each with a hash index and each till's range of sequences | Chosen. |

A till counts upwards, so its highest sequence rules out the lookup for a new sale, and its range in each segment finds
the one or two segments that may hold an old one. A till that draws random sequences still gets right answers, but each
of its sales may read an index page of every segment.

- **One log for events and outcomes.** A refusal takes a position, so that there is one file, one checksum and one
  retention rule. The price is gaps in the positions of accepted operations.
- **Exact keys in the index.** A 38-bit hash in 8-byte slots would halve the index, but replacing an entry needs to know
  that the key is the same, and two keys of a segment would collide about once in 200 segments.
- **Voids and returns are indexed under their original**, and each return carries the running totals. Checking a return
  reads two records however many returns came before, and no record is ever changed.
- **Retention follows a replicated monotonic clock.** With the wall clock, one jump of 8 days would expire every outcome,
  and a retry would get 410 instead of its receipt.

## Figures

`StoreCostTest` with `-Dstore.sales=N`, one thread, an 8 MiB young generation, 400,000 items and 10 lines a sale. The
machine was shared, at two to three times as many running threads as cores, and the files were in the page cache.

| | 2 million outcomes (3 runs) | 20 million (1 run) |
|---|---|---|
| Applying a sale | 3.9 to 4.0 µs | 4.0 µs |
| Disk, with the index | 134 bytes a sale | 136 bytes a sale |
| Replaying a random old outcome | 73 to 79 µs | 200 µs |
| Snapshot, before compression | 5.1 MiB | 6.3 MiB |
| The process's first snapshot capture | 23 to 29 ms | 64 ms |
| Restoring the snapshot | 250 to 370 ms | 690 ms |
| Summing 720,000 sales for 8 shards, into 0.66 MiB | 1.5 to 2.0 s | 3.1 s |

## Wrong guesses

- A corrupt file first renamed itself and halted the node. Handing it to the replica, which refills from a peer, needs
  no operator.
- A lookup flushed the write buffer before reading. On a full disk the failed flush left the buffer flipped, the read
  answered 500, and the node went on to write later records at the wrong offset. The simulation found it. A lookup now
  reads the buffer and writes nothing.
