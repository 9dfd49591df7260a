# A ledger whose work does not grow with the chain

Eight shards [lost 57,742 leases](earlier-figures.md#hubs-under-emulated-stores) at 6,000 stores on version 0.2.0. Each review of an item with a
borrower, a claim or a sold-out marker listed all of its holders up to three times, and sorted them. Every report of that item repeated the review, so
a flash sale was quadratic.

## The cost of one event

`LedgerCostTest` applies an event and all commands that follow from it to one ledger, without sockets. Every store carries the item, and a sixth are
cut off, except during a claim. A borrow includes its recalls, their releases, its sale and the refills afterwards, so a recall has no row of its own. In
a *contended* borrow, a third of the stores borrow one item at once. The figures are the thread's CPU time in µs: the median of 60 events, or the
mean of the contended ones. Each build ran once, after six runs at 450 stores, on 32 cores with a load of 50 to 110. Differences below a factor of two are noise.

| Reports, before and after 41092cca | 450 stores | 1,800 | 6,000 | 18,000 |
|---|---|---|---|---|
| Sale | 6, 7 | 13, 5 | 19, 14 | 72, 59 |
| Refill | 33, 43 | 53, 26 | 72, 79 | 244, 167 |
| Denial | 91, 11 | 400, 51 | 2,334, 68 | 13,071, 120 |
| Borrow | 592, 284 | 1,781, 201 | 6,734, 397 | 42,482, 452 |
| Contended borrow | 299, 114 | 1,896, 124 | 9,020, 85 | 59,270, 81 |
| Claim | 416, 320 | 1,831, 343 | 8,893, 575 | 46,304, 1,159 |

| Ticks, which did not change | 450 stores | 1,800 | 6,000 | 18,000 |
|---|---|---|---|---|
| The group pass of a refill | 44 | 52 | 117 | 268 |
| The full pass after a borrow; a denial and a claim have one too | 289 | 576 | 1,966 | 7,228 |

The goal was 100 µs for a borrow at any size. Only the contended one is near it. A sale allocates the same bytes at every size, so its growth
is probably the cold cache: the test visits all sessions between two events.

## The changes

They were timed only together. Each removes one visit of all stores, so none would have flattened a row alone.

| Question of a review | Before | Now |
|---|---|---|
| What do partitioned stores hold? | All holders | A cached sum. A change of a mode updates those of watched items. |
| What will recalls release, and which are overdue? | All holders | An index of the stores with a recall of the item |
| Who should give units? | All holders, sorted | At least 24 from a pseudo-random slot on, with four times the units that are needed |
| Does a claim still wait? | All holders | The stores that the command changed, and one that is still awaited |
| A queue of n borrowers, or n recalls in flight | n visits for each of n reports | Above 64, the step runs in 64 of n commands, and with each tick |

The last rule at first had no tick for claims. A store whose recall releases nothing does not review the key, so that claim could have waited for
ever. Postponed claims are now replicated state.

The cached sums are not in a snapshot, so a stale one would make replicas diverge. With assertions enabled, as in all tests, each read is compared with
a scan. In production the check of the grant rule after a reclaim reads that cache, where it had read the cells.

## What failed: passes of the changed groups only

Commit 1bc2bec8 replaces the full pass after a borrow or a denial with passes of the groups that lent or borrowed. These are single runs of `bench baskets --simulated
--stores 100 --seed 1 --wrong-records --stock imported` on the real baskets:

| | Before | **Sampled donors** | And group passes |
|---|---|---|---|
| False refusals in the cut, % | 0.413 | 0.413 | 0.413 |
| Borrows on day 1 and day 2, % | 0.51, 2.76 | 0.51, 2.76 | 0.51, 4.37 |
| Grants and recalls, thousands | 555, 527 | 558, 530 | 769, 815 |

The first guess was that the heal's claims needed their full passes. The commit has those, and they did not help. The second guess, not tested, is that
borrows are what renews an item's levels as its stock falls. Levels that follow from the item's totals would then make the full pass unnecessary.

In `bench flash-sale --simulated --stores 180 --seed 1`, eight of ten rounds sold the same number of units before and after. The other two sold 40,279 and
40,277, and 40,089 and 40,112. A borrow's p99 rose from 221 to 261 ms in `deserted_delivered`, and moved by under 15 ms in the other rounds. The first false refusal
came much later in three rounds, and within one percent of the stock in the others. That comparison also includes the policy of 7f04f4e9.

## One shard's share of 6,000 stores

One run of `bench hub --stores 6000 --load-divisor 8 --accounts 12000000 --drivers 2` on one shard, with the variant of group passes, heaps of 6 GiB and no added
round trips. A single driver needs more than 20,000 descriptors, and so never connects. The 32 cores had a load of 60 to 110, and the drivers lagged by up to 1.6 s.
It **lost 3,269 leases** in 40 s at 25,000 sales/s, and 1.3% of the sales timed out. That says little about an idle machine. Its storm had not ended after three
minutes, and the run was stopped before its audit. The profile of those 40 s:

| The leader's threads | Cores | Largest parts |
|---|---|---|
| Ledger | 0.58 | Merges 52%; parsing, queueing and answering reports 23%; the fence sweep 6%; passes 2%; reviews below 2% |
| Background | 0.47 | Merging small history blocks for the backup and the peers 51%; the statement index 18% |
| Network | 0.31 | |
| Garbage collection | 0.34 | |
| Archive | 0.21 | |

**One command for each gateway batch was not built.** Raft's work for each entry and the end of each command were together about 3% of the ledger's thread. The
stock ledger also uses a command's index to delimit one store's merge.

## Why eight shards lost leases at 6,000 stores

One run of `bench hub --stores 6000 --drivers 7 --accounts 12000000 --backlog 216000 --warmup-s 20 --duration-s 40` on 3957bc8e. Each of the 24 hub nodes had
a VM with 4 cores and 16 GiB, `-Xmx13g` and an S3 backup. Round trips were 20 ms to stores and 25 ms between hubs. The stock import took 504 s. In 40 s at
200,000 sales/s, the stores **lost 11,999 leases** and refused 0.21% of the sales, while the drivers lagged by at most 167 ms. The run was stopped before
its storm and its audit. The evidence is the logs, and the kernel's counters of each thread every 2 s. There was no GC log and no profile.

### Measured

The logged losses came in bursts, on one shard at a time. A store reports every 0.5 s, so a renewal that takes 2.5 s ends its lease of 3 s.

| Phase | Leases lost | Shard | Its leader at that time |
|---|---|---|---|
| Halfway through the import | 4,172 | 4 | Had begun a snapshot 2 s earlier, and took 0.7 GiB of new memory |
| Warm-up | At least 4,711 | 2 | Its VM lost 62 to 72% of its CPU time to the hypervisor, and another node was elected |
| Peak | About 6,000 | 8 | Had begun a snapshot 2 s earlier, and took 0.6 GiB |
| Peak, 12 s later | About 6,000 | 2 | Had begun a snapshot 2 s earlier, and took 1.3 GiB |

Shard 8 began to lose leases again as the sampling ended, which was not analyzed.

**The heap grows during snapshots, and the collector is slow then.** In 207 samples of all nodes, the GC threads used over 0.55 cores, against 0.13 to 0.20 on a leader at
the peak. The VM's available memory fell in every one of them, by a median of 509 MiB, and each further GiB cost 2 s of GC time (correlation 0.88). Snapshots
overlapped 74% of those samples, and 11% of all samples. At worst on shard 2's leader, the kernel took half of the VM, and the ledger's thread ran for 26% of the time.

**Growth alone lost no lease.** The leaders began 14 snapshots while the stores sold. Six took over 500 MiB, and only the two on the busiest leaders lost leases:

| Cores, in the 20 s before the first loss of the peak | Six other leaders | Shard 2's | Shard 8's |
|---|---|---|---|
| The ledger's thread runs | 0.54 to 0.63 | 0.70 | 0.64 |
| It waits for a core | 0.08 to 0.15 | 0.16 | 0.23 |
| Both | 0.68 to 0.76 | **0.86** | **0.87** |
| The network thread runs or waits for a core | 0.37 to 0.47 | 0.53 | 0.72 |
| The VMs' network tunnel, and other threads outside the node | 0.75 to 0.86 | 1.00 | 1.22 |
| Idle, of 4 | 1.04 to 1.71 | 0.89 | 0.55 |
| A follower's ledger thread runs | 0.37 to 0.52 | 0.45, 0.48 | 0.26, 0.29 |

The first guess was one stall of over 3 s in loops that were at most two thirds busy. But CPU time omits both the wait for a core and the collector's pauses,
and the thread ran in every sample.

### Inferred, and not tested

- **The trigger** is the [known one](hub-pauses.md): a snapshot makes the ledger copy its pages, and G1 evacuates the copies into memory that was never touched. The small young
  generation bounds one pause, but not their sum over several seconds.
- **A nearly saturated loop then falls behind.** Reports reach it in arrival order, and a receipt needs the same loop and a read barrier. So receipts protect a lease from slow merges,
  but not from a slow loop.
- **The overload feeds itself.** Shard 8's followers used about 60% of the others' CPU time, so its leader was probably deferring merges, and yet it ran longer than a healthy one.
  A store with four unanswered reports sends probes, and the gateways batch neither those nor their answers. That fits the tunnel's higher cost.

### What to try

Nothing was changed: the small options need these VMs to show a gain, and the others are redesigns.

| Option | Removes | Cost |
|---|---|---|
| `-Xms` equal to `-Xmx`, with `-XX:+AlwaysPreTouch` | The page faults. It is the cheapest test of the trigger. | A slow start, and all the memory at once, so it is no default for shared hosts. |
| Reuse the pages that a snapshot replaced | The copies' allocation and evacuation | Readers of the table on other threads must not see a reused page. |
| Send receipts from the network loop | A lease's dependence on the ledger's loop | That loop needs the session's epoch and a proof of leadership, and its receipts must delay the session's expiry. |
| Batch the probes of live sessions | The suspected feedback | A gateway cannot tell them from the probes of a reconnecting store. |
| More cores or more shards | The wait for a core, or part of each leader's merges | Each shard still answers 12,000 reports a second. |

## What stands in the way

- **A leader has no headroom for a snapshot** at 6,000 stores on eight shards with 4 cores each, as [measured above](#why-eight-shards-lost-leases-at-6000-stores).
- **Merges.** They are half of the ledger's thread, and a quarter of a merge waits for memory in its batched loads: 27 million cells fit no cache.
- **The full pass** after a borrow, a denial or a claim takes 0.4 µs a store. Its budget bounds the CPU time, so it delays refills instead: at 18,000 stores a
  tick has room for two passes of an item that every store carries.
- **A group** is a 64th of the item's cells, so a refill plans about 280 stores at that size.
- **A new claim** reads all cells once, and the first review after a change of a mode reads those of the partitioned stores. With the `forecast` policy, each review does.
- **A storm on distant hubs** left the ledgers' threads 46 to 49% busy, at 1,800 stores on 8 shards. The suspect, not tested, is `AdmissionWindow`, which aims at
  a half-busy loop when commits are slow. A larger window would delay borrows.
- **18,000 emulated stores were not run.**
