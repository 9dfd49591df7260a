# What a storm's merge waits for

The full chain of 0.4.0 [merged 306 backlogs in 32 s](where-the-time-goes.md), with 5.4 s of CPU time for them on each ledger thread. The suspect was the
admission window.

## Method

One shard's share of that chain ran on six cores of a busy machine: `bench hub --stores 1800 --shards 1 --load-divisor 8 --seed 1 --kill-after-s 0`. Every
replica recorded each command with its CPU time and wall time. The recording was then replayed into several builds at once, which had to end with equal snapshots.
The cores were saturated, so this is the case of a shard on a slow VM. It took 35 s, and lost leases from second 22 on, much like the full chain.

| The leader, in each 4 s | Seconds 0 to 12 | 12 to 32, after the history's deferral |
|---|---|---|
| Backlogs merged | 40 to 48 | 25 to 38 |
| One backlog: CPU time; wall time, ms | 11; 25 to 30 | 10 to 13; 25 to 35 |
| Other stores' reports, wall time in s | 0.8 to 1.1 | 0.9 to 1.2 |
| From a backlog's entry into the log until it is applied, ms | 170 to 230 | 250 to 325 |

## The limit was counted too low

The 5.4 s leave out the other stores' reports and the wait for a core. With both, a merge took 23 ms on the full chain, and 30% of the loop was taken. A saturated
loop then needs 10 s. A queueing model of a leader and a follower gives the time for 300 backlogs, and the median time of a borrow's commit:

| A merge; replication, ms | Other load | A window of at most 80 ms | **At most 250 ms** | That, and a quarter of a late admission is made up | All of it is made up |
|---|---|---|---|---|---|
| 10; 30 | 20% | 4.9 s, 39 ms | 4.9 s, 39 ms | 4.3 s, 41 ms | 4.1 s, 48 ms |
| 23; 32 | 30% | 10.3 s, 53 ms | 10.3 s, 53 ms | 10.2 s, 64 ms | 10.0 s, 108 ms |
| 23; 60 | 30% | 13.2 s, 85 ms | 13.2 s, 85 ms | 11.0 s, 94 ms | 10.0 s, 124 ms |
| 23; 250 | 30% | 20.9 s, 271 ms | 12.8 s, 276 ms | 12.4 s, 279 ms | 12.2 s, 290 ms |
| 35; 150 | 45% | 20.6 s, 201 ms | 20.9 s, 205 ms | 20.5 s, 220 ms | 19.4 s, 327 ms |

So admission is within a third of the limit, unless a commit takes over 200 ms. The window's cap then halved the rate, and protected no borrow. Every other gain costs
the borrows as much as it saves, [as before](storm-admission.md).

## Changes

| Change | Why | Gain |
|---|---|---|
| The window's cap is 250 ms, and 256,000 keys of merges instead of 128,000 | Above | The model's. `BulkQueueTest` now has commits of 200 and 300 ms. |
| History waits for up to 20 s instead of 10 | The full chain cannot merge in 10 s, so the history always began during the merge. It takes cores, and fills the links that Raft shares. | Not measured alone. The rate above fell by a quarter when it began. |
| The statement index waits for up to 60 s instead of 10 | The same | Not measured alone |
| A leader takes backlogs and probes in arrival order | Its loop took one backlog in each round, after the probes. The answer to a probe that has overtaken a backlog makes the store send it again. | Not measured. In the run above all backlogs arrived before the loop was busy, and only 14 were repeated. |
| The cached sums of partitioned stores are prefetched, and repaid debts are in a hash table | A fence and each redemption missed the cache | In three replays together, 3% of a backlog, which is within the noise |
| A count without revisions creates no streams | Each row of a stock import had four | 8.3 million rows took 29.0 s instead of 36.8 |

## What failed

- **The longer deferral alone.** A real store leaves a gateway that has fetched nothing for 10 s, and an emulated one does not, so no benchmark showed it. Reading the store's timeouts did.
  The gateway's answer now says that it defers. A store of version 4 still changes its gateway once in a storm of over 10 s, which costs a connection and no data.
- **Pages of 65,536 rows,** so that no page header misses the cache: 2,743 ms for the backlogs, against 2,769.
- **Merges that yield between batches of keys** were not built. The next report, reply or query reads the ledger, so it would see half a merge. As separate commands,
  the batches would show balances that are beyond the store's merged position, which the audit and the claims exclude.

## Harder storms

A temporary variant of the emulated stores made returns and counts, and the chain-wide stock was divided. Each row is one run of 900 stores on one shard with `--load-divisor 8`, on the six cores.
Each of these runs recovered by itself, lost no connected store's lease in its storm, and had a clean audit. Orders were not emulated. A fourth storm, with large losses, [did not recover](bug-trims-keep-shard-overloaded.md) until a fix.

| Storm | Balances, s | Notes |
|---|---|---|
| 150 backlogs of 30,000 sales, each with a count of every item, 60% of them different | 21 | A backlog takes 55 ms. |
| All 900 stores, with 8,000 sales and such a count each; the leader is killed | 111 | The record file grew by 292 MB, or about 120 bytes for each difference. |
| Chain-wide stock for about an hour, so that there is a borrow for every second sale; the leader is killed | 10 | 15% of the sales timed out during the storm. The passes that the borrows had requested took another three minutes. No item was recalled for more than 10 s. |

After counts nearly every item is watched, and a fence looked up its store's cell in each of them twice. That was 45% of such a backlog. A session now has a bit for each item in which it has a cell.
In a replay, 532 backlogs took 21.8 s instead of 28.3. An ordinary storm gains nothing, because its watched items are scarce ones, of which every store may hold an initial share.
The first version also trusted the store's bit for initial shares, and gained only 5%: that bit is set for items without any.

## What stands in the way

A backlog's entry takes 410 to 530 ns, and the profile is flat: 29% in the batched loads, 37% in applying sums, 20% in the fence's work on watched items.
The other stores' reports take 1.2 µs a key, and as much time as the backlogs in a storm of 35 s.

Real stores add work that emulated ones do not. A store that is live with one shard and still staging at another suspends the first session for its next sale, and
begins another epoch later. After the heal, it also fetches the allowance changes of the whole cut. Neither was measured at scale.

In a rehearsal with real stores and eight hub nodes on each VM of 8 cores, the first merges stalled the loops for 0.3 to 1 s with 80 to 225 ms of CPU time, while the optimizing compilers took 2.5 cores.
A storm takes branches that calm traffic never does. Locally, a first storm of 150 backlogs took 7.3 s, and the second 3.8.

A killed node needed 21 to 43 s to listen again, because it replays its log first. That delays the history at its hub, and no balance.

## Version 5 was not slower

`bench hub --stores 900` [had shown](checks-of-version-5.md#cost) 15 to 20% more CPU time. In profiles of both versions at peak, the three ledger threads took 0.52 and 0.53 cores,
and the network and archive threads were equal too. The difference was the archive's compaction, which runs 120 s after a node's start, and took 4 s of CPU time on each node for the
import's history. The faster import of version 5 had moved it into the measured phase. Whether it also fell into those runs' storms was not checked.

## Memory and the audit

| After the stock import | 0.4.0 | Version 5 |
|---|---|---|
| Live heap with 900 stores, MB | 719 | 703 |
| With 1,800 stores, which is a shard of the full chain; after its storm | | 1,411; 1,523 |

So the state of a hub is 12 GB, and the rest of its 49 to 54 GiB was garbage. A stock record takes about 125 bytes, although a cell has 40: the cell tables are about half full, and an import
frees each item's smaller tables, which no other item needs by then.

The audit sums an operation in 0.9 µs, so a node of the full chain needs about 28 s of CPU time, on three threads. Three hubs on the six cores audited 27 million operations within 62 s.
