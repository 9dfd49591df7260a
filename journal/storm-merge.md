# Merging a storm's reports

## How it was measured

The [first full chain](full-chain.md) left three suspects and no way to try a change short of 1,500 cores. `bench hub` puts
the ledger's whole load on real hubs from one machine: 1,800 emulated stores with their own TLS links, 60,000 sales a second,
and storms of 300 backlogs of 720,000 sales. That is about 54 million report entries, 6.7 million a shard.

The runs below had 8 shards on nine 8-core VMs, 25 ms between hubs, 20 ms to the stores, 100,000 items and 12 million accounts.
Each row is one run of three consecutive storms. The first storm of a run is slower: its code is not compiled yet, and it
creates most cells.

| Version | Balances, s | Borrow p50 meanwhile, ms | Oldest lease, ms |
|---|---|---|---|
| Before (400,000 items, and a starved driver: not comparable) | 27 | | |
| Two admission queues, and a window for all directives | 19.3, 15.5, 13.3 | 708, 521, 382 | 2,551, 1,081, 1,080 |
| And a cheaper merge | 15.1, 11.5, 10.5 | 557, 416, 308 | 1,618, 1,098, 1,179 |

No session expired in the last two rows. Without a storm a borrow took 180 to 190 ms at the median, most of them being
redemptions that need a recall first.

## An import that fed itself

The very first run never settled. The catalogue goes to 1,800 stores, each with a window of 512 KiB: 900 MB in flight. The
driver's link could not drain that within the 5 s session timeout, so sessions expired. Each expiry cancelled 50,000 initial
shares and sent the catalogue again, and the shards held elections. A hub behind a 1 Gbit/s link would do the same. All shards
together now have at most 128 MiB in flight.

The first guess for those stalls was garbage collection; no pause was above 136 ms. The change went in together with a
smaller catalogue and a driver whose heap was touched in advance, so its own gain is not isolated.

## Where a store waits

A backlog takes two commands: the partial report is staged, and the new epoch's first report merges it. Both stood in one
queue, so all 300 stores staged first, entered recovery, and then waited for seconds. Their leases ran, and their sales
waited for borrows that stood behind the queue.

| Option | Verdict |
|---|---|
| Refuse instead of borrowing until the first report is merged | It hides the wait as false refusals. Not built. |
| Merge each part as it arrives | One pass, and no staged memory. But a negative balance would be visible without a claim, perhaps for long at a flapping store. Not built. |
| Apply only the pure point credits early (three quarters of the entries) | The audit compares the ledger with the history at the merged position, which those credits would be ahead of. Not built. |
| **Two queues; staging pauses while a merge waits** | A store waits while it is still partitioned, and is merged a round or two after it has staged. |

Each queue has 128,000 keys in flight, half of what the one queue had. A round then takes about 200 ms, and the loop is 75% busy.

## The cost of an entry

In the profile of the second row, applying commands was 55% of the loop's time, or about 900 ns an entry.

| Share of the loop | Cause | Change |
|---|---|---|
| 11% | Trees of claims and watched keys. Every roaming redemption overdraws an account that its home store holds entirely, so a shard has over 100,000 claims, and every entry looked for one. | Hash tables, sorted only for a snapshot; only debits look. |
| 6% | Refills in a second pass, when the rows had left the cache again | A refill follows its key's sums. |
| 2% | Each gauge of a metrics scrape scanned the watched keys | One scan a scrape. |

Together these are the step from the second row to the third.

A backlog also counted as the demand of the last minute. Six hours of sales made ordinary items look like a flash sale, which
shrinks their slices in every store. On 60 real stores, 1.7% of the recovered stores' sales still borrowed after the storm.
An epoch's first report now counts towards the daily demand only. With that and a day of learned demand in the benchmark,
the share fell below 0.1%.

## What was left

The roofline is one cache miss for each dependent step of an entry, about 300 ns, or 2 s a shard, plus the 20% of the loop that
the other stores take. The remaining distance is mostly the claims and their recalls, and the idle quarter of each round.
Keeping an account's roaming allowance out of its home store's slice would remove most claims, but a member could then
not spend the whole balance at home in a cut.

## With stock records and a reserve of points

`StormMergeTest` runs one shard of eight alone: `-Dstorm.stores=1800 -Dstorm.rounds=3`, with G1 and the optimizing compiler. A round is 300
synthetic backlogs with 6.7 million entries. The machine was saturated, so these CPU times vary by a factor of two between runs.

| Change, cumulative | ns an entry, by round |
|---|---|
| [500 points in the pool](points.md) | 504, 459, 358 |
| An index of one long a key, probed in a batch; rows decoded from one array; a bit set for pass requests | 415, 394, 325 |

The kernel's roofline is 60 to 70 ns, so this is five times above it. The profile has the rest: 27% waits for memory in the batched loads, 22% applies
sums through paged copy-on-write rows, 11% recalls spent points from home stores, 10% decodes (twice, because a report is validated first), and 7% repeats
the lookup.

A backlog is now split by key, in fragments that move no cursor until the last. Two nodes may split one range differently, so fragments carry a checksum
of their set. Raising the limit of a report in proportion to 1/shards would have been ten lines, but a flapping slow link might then never complete one.

The gain, as the mean of six generated backlogs of 720,000 sales:

| Shards | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Entries when split by time | 1,356,000 | 313,000 | 201,000 | 167,000 |
| Entries when split by key | 167,000 | 167,000 | 167,000 | 167,000 |
| Parts for each shard, which wait for each other: by time, by key | 43, 6 | 5, 3 | 2, 2 | 1, 1 |

## The kernel on recorded commands

`StormMergeTest` has no scarce items and no borrows. So one shard's commands of a real `bench hub --stores 1800 --shards 1 --load-divisor 8` were
recorded, and replayed into several builds at once, in lockstep, so that all had the same neighbours on a busy machine. Each replay ended with the same
balances, grants and recalls. Figures are CPU time in ns an entry; the two halves of the table are different recordings.

| Build | A backlog's entry | A small report's entry |
|---|---|---|
| Before | 516 | 1,347 |
| A row's view keeps its page and the store's cell | 459 | 1,011 |
| **And batches keep their rows, claims need no third decoding, and a few partitioned stores rule out a deficit** | 402 | 1,099 |
| That, with pages of 8,192 rows instead of 512 | 402 | 1,044 |
| That, with batches of 256 keys instead of 64 | 420 | 1,114 |
| *Second recording:* the chosen build | 448 to 452 | 1,145 to 1,195 |
| With accounts' rows inline in their hash table (861ee50d) | 555; 549 with large pages | 1,170 |
| With prefetch loops that have no branches (ebc33c68) | 445 | 1,190 |
| With those, and **short varints decoded without a branch** | 439 | 1,194 |
| The prototype kernel, on the same backlogs | 72 to 76 | |

Inline rows were expected to win. But a real row has 80 bytes, not the prototype's 32, so each further probe is another cache miss, and the shard grew by 140 MiB.
Dense rows also gain from order: a report's keys are sorted, and so were the imported accounts. With a shuffled import they would gain less.

### The distance to the roofline

The merge remains six times slower than the prototype. A miss to memory took 15 ns on this machine when it overlapped with others, and 220 to 335 ns when not.

| ns an entry | Work | What the prototype does instead |
|---|---|---|
| 140 | Overlapped misses: three lines for an account, and about seven for an item's row of 224 bytes and its cell | One line for an account. Its items fit the second-level cache, and a store's cells are sequential, so nothing can find an item's holders. |
| 100 | Applying sums: standby parts, stock records, peak balances, allowances, saturation, and recalls of spent points | Two additions and a comparison |
| 115 | Claims, compensations and borrows, mostly of the 2% scarce items, which visit all 1,800 stores | Nothing |
| 45 | Decoding twice, and validation | One decoding |

The branch-free prefetch shows that the memory system, not the code, limits the first row; only smaller rows would shorten it. A separate inline row of 40 bytes
for earned points was estimated at a tenth of the merge, for 120 MiB a shard, and not built.

## A storm from end to end

Each row is one storm of `bench hub --stores 1800`, on 8 shards with two 8-core VMs a hub, under a profiler. The VMs' speeds differed by up to a factor of two,
and each row has several changes, so their gains are not isolated. Only the first and the last were audited.

| Build, cumulative | Balances, s | What the trace showed |
|---|---|---|
| Before | 43 | Recoveries lapsed, and 6,011 leases were lost. |
| The kernel above, [passes by group](allocation.md), and the gateway's new lease renewal | 58; seven shards 14 to 22 | The VMs were saturated. History took 4 cores, the optimizing compiler 1.1 to 2.5, and four ledger loops only 1.1. Every backlog requested full passes. The emulator re-encoded backlogs, and lagged by 2.3 s. |
| History, snapshots and passes wait for the merges; less inlining | 17 | No lease was lost until a deferred allowance segment was released at 20 s. |
| Bulk commands are spaced; history waits up to 10 s instead of 6 | 51; most merges 7 to 10 | All deferred snapshots started at once, beside the history. About 11,000 leases were lost. |
| **Snapshots follow later, with jitter; background threads have a lower priority** | 20; six shards within 11 | No lease was lost in the storm. Some were lost 45 s after the heal, during the audit and the release of allowances; the cause was not traced. |

Deferring work moved its stall twice, until its release was spread too. The last build is not faster than the third, within this noise.

A storm runs code that the calm peak has not compiled. Nodes of the third run had different compiler options:

| Options | The optimizing compiler's CPU in the storm, s a node | The merge's CPU |
|---|---|---|
| Defaults | 3 to 11 | |
| **`FreqInlineSize=120`, `InlineSmallCode=800`** | 1 to 2.5 | The same |
| And no speculative traps | 0.4 to 0.7 | About 10% more |

Spacing trades the storm's time for the borrows' latency. These are consecutive storms of one shard with `--load-divisor 8` and a VM a hub. A calm borrow took 76 ms.

| Limit on bulk commands' share of the loop | Balances, s | Borrow p50, ms |
|---|---|---|
| 0.75, not yet compiled | 6.2 | 96 |
| None | 5.2 | 124 |
| **0.75** | 5.7 | 106 |
| 0.6 | 4.9 | 75 |
| With the leader killed | 6.9 | 92 |

So a killed leader costs about a second. In a `bench storm` of 6 real stores and 2 shards on one VM, the surviving hubs had the balances after 5.9 s, and the hub whose
node was killed after 16.6 s. The fixed cost of earlier storms therefore seems to be that node's restart, not the election.

### The distance to the goal

| s a shard | Step |
|---|---|
| 0.5 | 6.7 million entries at the prototype's 72 ns |
| 2.7 | At the ledger's 400 ns |
| 5 to 6 | With the other stores' reports, replication, spacing and compilation, when a shard has 8 cores to itself |
| 7 to 11 | When four shards and the tunnels share those cores |
| 20 | The slowest shard. It needed 14 ms a backlog and was not done when the history started at 10 s; then its loop got only a quarter of a core. |

### Fewer shards

The curve over 1, 2, 4 and 8 shards is [incomplete](earlier-figures.md#a-storm-of-emulated-stores). Version 0.1.0 took 107, 37 and 15 s on 2, 4 and 8 shards, but with 100,000
plentiful items. Now one shard cannot carry the calm peak. On two, one shard lost leases, and the short fences of those stores starved the staging of backlogs for minutes.
That starvation was [fixed later](bug-k9-starved-backlogs.md).

## Version 0.4.0

Version 0.3.0 took 1,081 ns for a backlog's entry with 1,800 stores, including [the fence's scan](storm-fence-sweep.md). The redesign of the stock ledger was
expected to have added to that, and a separate path for plain sales was planned. But a plain sale already touches no count, period or peak record: all of
`StockMerger` was 3.6% of a backlog's merge. That path was not built. The emulated stores make no returns, which do touch those records.

Without that scan, these figures are from a replay of `bench hub --stores 900 --shards 1 --load-divisor 8`: 3.3 million entries of backlogs, staged and merged. Four builds ran at
once on a busy machine, three times each, and all ended with the same snapshot. The table is half the size of that of 0.3.0's figure.

| Each change alone | ns an entry, by replay |
|---|---|
| None | 453, 423, 454 |
| **The reader skips the fields that few rows have.** Their four empty lists each cost a GC barrier. | 420, 398, 412 |
| **An account's row is prefetched without a loop, and its cell table is read later** | 419, 402, 418 |
| Pages of 8,192 rows, so that fewer page headers miss | 459, 388, 458 |

The goal of 250 ns is missed. Before these changes, 34% of an entry waited for memory in the batched loads, 26% applied sums and made grants, 13% decoded,
and most of the rest reviewed claims. An item's row has grown to 352 bytes, of which a sale reads nearly every line.

Two other threads repeated work for each receiver.

| Work | Cause | Change | Gain |
|---|---|---|---|
| History for a peer or the backup | A backlog's last block is large but not full. It stays in the tail, and the whole tail was merged for each request. | Only consecutive small blocks are merged. | 4.9 to 0.1 CPU s a storm. A full-size backlog has as many such blocks, in eight times the history. |
| Allowance pages | Each was parsed for each store, only to advance a cursor. | The segment's index gives the cursor. The checksum is still verified. | From 0.63 and 0.74 to 0.35 CPU s a GB sent |

Compaction still encodes that last block once on each node. The index of statements is now the largest consumer of the background threads after a storm.
