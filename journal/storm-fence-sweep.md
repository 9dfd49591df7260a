# The fence's scan of all items

A store that begins an epoch has missed the passes of its cut. The fence therefore visited every item of the shard, to request
a pass for each one whose slice at that store was low. That is one cache miss an item: 15 ms for 50,000 items, and 36% of the
ledger's thread in a storm of version 0.3.0. Admission charged a fence 100 keys for it.

| Option | Result on 0.3.0, in single runs of `bench hub --stores 1800 --shards 1 --load-divisor 8` on a busy machine |
|---|---|
| The same scan with batched prefetches | The first reports of a replayed storm took 5.1 s instead of 7.2 s. |
| A list of carried items for each store | Not built. It is another index of 65 million entries, and the fence still takes a miss for each. |
| **A fence sets one bit, and later ticks visit each item once for all fenced stores** | Balances after 9.9 s instead of 22.5 s; the ledger's CPU time 5.8 s instead of 12.5 s |

Passes wait for the end of a storm anyway, so the sweep delays none by more than its own duration. It reads an item's cell table
sequentially if that is cheaper than a lookup for each fenced store.

The prototype counted any unfinished sweep as a pending pass of every earlier command. A flapping store would then have kept an import
waiting for ever. Each set of stores now has the ledger index of its oldest fence.

## In version 0.4.0

`bench hub --stores 900 --shards 1 --load-divisor 8 --seed 1 --warmup-s 8 --duration-s 4`, with a killed leader: one run each, on six cores that a load of
70 to 130 shared. CPU times are the profiler's, summed over the nodes, from the heal until the history was archived. The first run alone had an AOT cache.

| Build, cumulative | Merging backlogs, CPU s | Encoding history for peers and the backup, CPU s | Balances, s | History, s | The driver's lag, s |
|---|---|---|---|---|---|
| Before | 7.3 | 5.7 | 22.1 | 23.2 | 0.6 |
| The sweep | 2.7 | 4.9 | 6.2 | 12.9 | 0.2 |
| [Unchanged blocks and pages, and a cheaper decoding](storm-merge.md#version-040) | 2.5 | 0.1 | 14.7 | 17.4 | 1.4 |

The elapsed times mostly show the machine: in the last run the leader's loop got a quarter of a core. The sweep itself took 0.1 s a node.
