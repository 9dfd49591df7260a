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
