# Availability reads beside the ledger thread

## The problem

A head of retail systems could not ask what a store has of a basket. At a hub, 50 items at one of 1,800 stores took 50 calls to
`/v1/items/{sku}/slices`, 128 ms and 9.1 MB, all on the ledger thread. The goal was one call, 20,000 times a second at a hub,
at a p99 of 20 ms, with borrows within 1.1 times their latency, and with no change to the replicated state.

## Reading the table from another thread

Only the last option was built. The figures of the others are estimates.

| Option | Cost | Verdict |
|---|---|---|
| A query on the ledger thread | A million cells a second at 230 ns, plus a message and a barrier for each request | Delays merges and borrows in proportion to the web shop's traffic |
| A frozen copy, renewed periodically | The ledger clones each 20 KB page that it touches after each renewal | Costs most in a storm, and is always stale |
| A second table, fed with changes | An append for each merged entry, and about 1 GB a hub for 65 million records | Slows the merge at every replica, even without readers |
| A non-voting replica | A whole ledger's CPU and memory | The read would still share a thread with the merges |
| A sequence lock for each item | One more cache miss for each merged entry | A backlog touches most items, so readers would wait all the same |
| **One sequence lock for the shard** | Two volatile writes for each command | Chosen |

A reader takes at most 128 cells in one step, and discards the step if a command overlapped it. It then waits 1 ms, and never spins. There is
no fallback to the ledger thread: a replica that is inside commands for a whole second is replaced by another hub's.

Three hazards shaped the code:

- `Item` looks like a read-only view, but its constructor clones a page that a snapshot shares. The reader has its own view. Queries on the
  ledger thread clone pages too, outside any command, so the clone is published behind a fence.
- A command that throws leaves half its effect. A `StampedLock` with `finally` would expose that, so the lock stays odd instead.
- A replica that finds corruption resets to the empty state, in which every sku is unknown. So a permit to read names one state, and a
  reset or a snapshot invalidates it.

## Consistency

The default is that of every other read, because a product recall must show in the next read. A follower's read barrier takes two round
trips between hubs, so **the default cannot meet 20 ms with hubs 25 ms apart**; only `consistency=stale` can. A leader lease would
save one round trip, but would trust clocks, which nothing else here does.

All reads of 10 ms share one barrier, which bounds the ledger thread's work. Stale reads start one every 200 ms, only to report
`replica_age_ms`. Without requests nothing runs.

A follower's barrier does not wait for the check of a restarted leader against the backup, so hubs on old disks would have answered as
current. A current read therefore also needs a recent answer of the leader to an ordinary query.

## How old a store's figures are

The replicated state has no time of the last report, and an idle store's reports are not commands. The leader's `silence_ms` alone
misleads twice: it restarts at an election, and it is near 0 while a healed store is still sending its backlog. So a partitioned store
gets the larger of that and the time since its session expired, and an unknown age is null. Each replica samples the leader's links at
most once a second. Modes are read before records, so that a heal between the two cannot label old records as connected.

A live store first got the leader's silence. A history check found that wrong: without a leader no session expires, so after a shard's outage a store was
`connected`, and its probes and partial reports gave a silence of 1 s to records as old as the outage. The leader now keeps the arrival time of the last
complete report that is merged, and a replica uses a sample only once it has applied the leader's index of that moment.
`availability_is_old_after_shard_outage.py` is the test.

## HTTP

Below 4,000 requests a second, a node carries its HTTP connections on the ledger thread. With 8 shards the goal is 2,500 a node, so
all the socket work would have stayed there. A connection now moves to an I/O thread after its first availability read. The ledger thread still
accepts connections and reads that first request.

## Measurements

Each figure is from one run of `escrow bench hub --reads 20000 --load-divisor 32`, on a shared machine of 32 cores, with all hubs on loopback.

The first version, with 2 shards and 200 stores at a load average of 39, served the hot basket at 20,000/s with a p99 of 19 ms. With random
baskets it saturated at 14,000 to 15,400/s, and took 97 µs of the availability thread a request. In its profile, 21% of the samples were
the cache miss of the cell, and 21% the lookup of the sku. It read one item at a time, so no two misses overlapped. A step now covers up to 128 items, in three
loops: skus, first probes, cells.

In that overload the driver opened more than the node's 4,096 connections, and the ledger thread rose from 0.1 to 0.4 cores. The
likely cause is accepting and refusing them, because a run that stayed within that limit showed no rise.

After that change a random basket took 71 to 78 µs, but the hot basket fell too, from 72 to 60 µs, and the load average was 150. So the
gain of the change alone is within the noise.

| Request | Stores, shards | Load average | Rate | p50 | p99 |
|---|---|---|---|---|---|
| Hot basket, stale; first version | 200, 2 | 39 | 20,000/s | 4.8 ms | 19 ms |
| One item at all stores, stale; first version | 600, 2 | 49 | 200/s | 3.4 ms | 18 ms |
| 10,000 cells, stale; first version | 200, 2 | 36 | 20/s | 7.4 ms | 12 ms |
| One item at all stores, stale | 300, 4 | 149 | 200/s | 5.6 ms | 22 ms |
| Random baskets, both levels | 200 or 300, 2 or 4 | 140 to 150 | 5,800 to 10,200 of 20,000/s | Seconds | Seconds |

No answer was wrong in the three complete runs, one of which had a storm. At 20,000 hot baskets a second, the ledger threads of
hub 1 used 0.13 and 0.09 cores, against 0.12 and 0.07 in the same run's last phase, without reads. They drifted by more than that between
the two phases without reads.

**The goal is not shown.** No run reached 20,000 random baskets a second, and none had idle cores. The borrows were too few and too noisy
for a ratio of 1.1: about 50 prefetches a phase, whose median varied from 11 to 38 ms without any reads. A run with 1,800 stores was abandoned, because
the overloaded machine lost leases during its import. At 75 µs a request, 8 shards would each need a fifth of a core for this thread.
