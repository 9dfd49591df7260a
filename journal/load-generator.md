# The load generator and its checks

All figures here come from one 32-core VM that was shared with other builds (load average 45 to 115). They compare
options; they are not results.

## Traffic without tables

1,800 stores with 36,000 items each are 65 million (store, rank) pairs, and every load generator must agree on them and on
the stock that is "a week of demand".

| Option | Why not, or why |
|---|---|
| An alias table and a shuffled assortment for each store | Hundreds of MB, and a cache miss for each line. Not built. |
| One independent permutation of the catalog for each store | No table, but no two stores share a best seller, so no item is hot at the hub. Not built. |
| A permutation inside each octave of ranks, into bands of the catalog that widen (chosen) | A closed formula. Best sellers are shared, and slow sellers differ. The expected demand of an item is a sum over octaves. |

Drift rotates ranks inside their octave, so an item's popularity changes by at most 1.74 times. That is mild. Promotions,
which make a slow seller hot at once, are not modeled, and `long-cut` would do worse with them.

The catalog depends on sizes and not on the seed. Otherwise each new seed would need a new import of 12 million accounts.

## Exactly once, in constant space

Keeping every acknowledged sale and looking it up at three hubs does not scale to 216 million sales, and the lists would have
to travel between machines. Each store gets a digest instead: a count, and a sum of 64-bit hashes of identity, position,
lines and points. Digests add up across threads and machines. The cost is diagnosis: a mismatch names the store and the hub,
not the sale. `AnswerCheckTest` plants a lost, a repeated and an altered sale, wrong totals and changed replays, and each is
reported.

## The driver caused an overload of its own

The first version sent a request to the next node after 100 ms without its answer, and opened a connection for each request
that had none. On loopback without TLS that looked fine. Over HTTPS, 4 cold stores at 400 sales/s collapsed: a slow node drew
repeats, each repeat cost it a handshake, and that made it slower.

| Driver | Sales/s | p50 | p99 |
|---|---|---|---|
| Repeat after 100 ms; connect on demand | 316 | 3,979 ms | 8,233 ms |
| Repeat only if the node has answered nothing for 100 ms; one handshake at a time | 396 | 13 ms | 351 ms |

The two changes were made together, and not measured apart. Ending an attempt at a timeout, in place of leaving it open, was
not an option: a timeout under the 1 s of a borrow abandons valid sales, and one above it hides a 250 ms failover.

## Capacity

Against a server that does nothing, with 256 tills:

| Threads | Sales/s | CPU for each sale |
|---|---|---|
| 2 | 24,000 to 30,000 | 60 to 69 µs |
| 8 | 121,000 to 134,000 | 56 µs |

The guess had been 20 µs. `perf` shows 48% in the kernel (one write and one read for each sale, and the wake-ups), and 13% in
cache misses on the skus of a 400,000-item catalog. Turning off Netty's leak detector gained nothing measurable, and was
dropped. A hand-written HTTP codec could save perhaps a quarter, which did not justify a second codec. So the default is half
the cores, at most 8; the first default, a quarter, could not have offered 60,000 sales/s on 8 cores. On such a machine the
generator still takes three cores at that rate.

Epoll's timers are used because NIO's have a resolution of 1 ms, which open-loop latency would include. For the same reason
`bin/escrow bench` runs on ZGC.

## What a generator adds at a chain's usual rate

One thread, 333 sales/s over TLS to one store, 10 s after 20 s of warm-up. The later two runs had busier cores.

| JVM | Thread's CPU a sale | Run-queue wait a sale | Mean send delay |
|---|---|---|---|
| ZGC and C2 (kept) | 0.45 ms | 0.04 ms | 0.19 ms |
| ZGC, C1 only | 0.63 ms | 0.52 ms | 0.60 ms |
| SerialGC with a 1 GB young generation, C1 only | 0.60 ms | 0.51 ms | 0.60 ms |
