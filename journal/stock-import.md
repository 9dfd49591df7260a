# Importing each store's stock

The full chain's file has 65 million rows, and an invalid row must change nothing. That includes a store and sku that
appear twice with different values, which no single row shows.

## Where the rows wait

| Option | Result |
|---|---|
| In memory, as demand was | By arithmetic about 45 bytes a row with the hash table, so 3 GB. Not run. |
| Read the file twice | Fails for standard input, and still needs a table of all pairs. Not built. |
| Send while reading | A late error would leave most of the file imported. Not built. |
| **A temporary file in 240 buckets by sku** | 22 bytes a row on disk. Repeats are found one bucket at a time. Demand uses it too. |

A bucket is sent sorted by store. Sorted by item, a command would send a few keys to every store; with the whole file
sorted by store, the shard would reallocate an item once for each store that carries it. Neither was measured.

The command lists the chain's items first, so that an unknown sku is reported with its line. The endpoint checks a
batch's skus again before it submits anything, because a shard can refuse only its own part of a batch.

## Measurements

One run each, on 32 cores at a load average near 30 from other work.

| Step | Time |
|---|---|
| `import stock --dry-run` of 65,001,600 rows (1.4 GB; 1,800 stores, 400,000 skus), with `-Xmx512m` | 74 s, on one core |
| `import stock` of 800,000 rows into 4 stores, 2 shards and 200,000 items, until the stores hold their slices | 11.6 s |
| `export stock` of the same | 8.0 s |

The command's upload has not been run at full size. [The benchmark's has](fan-out.md).

## The audit

A stock record cannot be recomputed from the archive: an imported row is in no history, and keeping 65 million of them
for the audit would double the ledger. So the audit compares the two copies that are computed separately, the store's
and the shard's, by their digests, and checks that an item's records and `unlocated` add up to its audited balance.

## A batch waited for four report intervals

With version 4, the stock import of `bench hub --stores 1800 --shards 1 --load-divisor 8` took 238 s instead of 101 to 119 s, at lower CPU.
The first guess, a wait for an upload in each batch, was wrong. A store now logs its rows itself, so the answer waits until the shard has merged
them. It used the wait of a `PUT` of an item, which also covers the grants that follow. Rows and grants were routine directives: each
went out with the next periodic reply, and was acknowledged by the next periodic report.

Rows are now sent and acknowledged at once, and the answer waits for them alone. `escrow import stock` still waits for the grants, once, at its end.
[The cost of version 4](version-4-cost.md) has the times.

## The cost of a row

At 900 stores and 4 million rows, `bench hub --shards 1 --load-divisor 8` still imported in 84 to 95 s, against 45 to 53 s on version 0.3.0. The ledger's thread
was two thirds busy. These are shares of its time in commands, from one profile on a busy machine:

| Share | Cause | Change |
|---|---|---|
| 23% | An item with at most 48 cells got a full pass after each row, outside the queue that an import pauses. | In a larger chain, every restocked item waits in that queue. |
| 16% | Each row copied its item's peak history of 1.6 KB twice, and left the copy for the collector to promote. | The history changes in place, and is copied only after a snapshot. |
| About 20% | Lookups in trees of 50,000 items, and new objects for the item's periods | Arrays by item index; an unadjusted item's period is four longs. |

A group of 32 stores then took 1.75 s instead of 3.5 s. The first change was not timed apart from the others, nor were a prefetch of the rows and a larger budget for the last passes.

A batch waits for its stores, so the rest is latency. The benchmark had left the hubs idle between two groups, and now has four in flight. `import stock` keeps eight batches
in flight for each shard, up to 64, instead of eight in all; that was not timed.

Three alternating runs on a 32-core VM, stopped after the import. The two variants of 41092cca ran at the same time, and 0.3.0 alone. The host was contended in their first run.

| | Each run, s |
|---|---|
| Version 0.3.0 | 54.6, 47.7, 50.2 |
| 41092cca with the earlier benchmark, as 0.3.0 has it | 74.4, 60.1, 58.1 |
| 41092cca | 62.8, 51.4, 48.2 |

So the goal of beating 0.3.0 is missed: with the same benchmark, the import takes a fifth longer. A row now travels to its store and back, and the ledger parses it four times. It costs the
thread about 4 µs, of which the merge is half, and admission keeps that thread about half busy. The last passes and their directives take another 10 to 15 s.
