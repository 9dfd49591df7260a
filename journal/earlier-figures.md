# Figures of earlier versions

[Performance](../docs/performance.md) has only the current version's figures. These are the earlier ones, with their methods. A section is of 0.2.0,
unless it names another version.

## Version 0.4.0

### The full chain, in 0.4.0

One run of [the steps for many machines](../docs/benchmarks.md#on-many-machines), on commit 86757408, with `--warmup-s 120 --duration-s 300`.

| Part | Hardware |
|---|---|
| 1,800 stores, as 5,400 processes | 159 VMs of 8 cores, each with 34 nodes and a load generator. At that density the nodes run without the optimizing compiler. |
| Three hubs of 8 shards | A VM of 4 cores and 16 GiB for each node |
| The repository | One S3 server, 10 ms from the hubs |
| Round trips | 20 ms to a hub, and 25 ms between hubs. The cut-off stores' uplinks had 20 Mbit/s each, pooled by region. |

Traffic between VMs went through tunnels that use their cores. Processors differed, and some VMs lost up to 5 cores to their hosts. So a bare
round trip between two of a store's VMs took 2.6 ms at the median and 15 to 26 ms at the p99, and a sale needs one or two.

**Every answer was right.** All three hubs archived exactly the 245.6 million acknowledged operations, the audit found no difference, and each of
1,224 planted overruns got one compensation. The stores sold 60,000 baskets a second in every phase. Times are in ms.

| Phase | Stores | p50 | p99 | p99.9 | p99 in the worst 5 s | Leases lost |
|---|---|---|---|---|---|---|
| Storm, 36 s | The 306 that reconnect | 7.2 | 91 | 471 | 246: **the promised 50 is missed** | |
| | The other 1,494 | 6.5 | 31 | 328 | 44 | 585: **missed** |
| Peak, 68 s, from a minute after the storm | All | 6.8 | 35: **goal 15** | 121 | 69 | 0 |
| Six cuts of 2 to 7 s in a minute | The 306 that flap | 6.3 | 37 | 137 | 59 | |
| | The others | 6.2 | 39 | 117 | 45 | 0 |
| A hub has no power for 25 s | All | 6.4 | 38 | 102 | 42 | 119: **missed** |

| The storm: 220 million operations; a shard's and a store's leader are killed | Measured | Goal |
|---|---|---|
| Balances and compensations at all hubs | 32 s: **missed** | 5 s; the promise is 60 |
| History at all hubs; at the two without the killed node | 43 s; 32 s: **missed** | 15 s |
| The other stores' borrows, p50: before, and in the merge | 108 ms, 185 ms: **missed** | 1.5 times |

| The whole run | Measured | Goal |
|---|---|---|
| False refusals: at stores that were never cut off; at the others | 0.003%; 0.21% | 0.01% at peak |
| Sales that borrowed at peak, and their p50 | 0.08%, 84 ms | 60 ms, or 100 with a recall |
| 400,000 products and 12 million accounts, then every store's stock; no till sold | 47 s, then 171 s | 60 s and 5 minutes, while tills sell |
| A hub's CPU: before the heal; while it indexes the storm's statements | 4.9 to 5.6 cores; 13 to 14: **missed** | 3 |
| A hub's PSS after the audit, at the two that never restarted | 49 and 54 GiB: **missed** | 32 |
| A store node's PSS: median, 90th percentile, maximum | 178, 208, 504 MiB: **missed** by those above 200 | 200 |
| `flash-sale --rounds connected` | Exactly 40,000 sold. The p99 was 6.8 s, from one generator that was busy connecting to all stores. | 40,000 |

The flash sale with cut-off stores was not run on this chain.

### Hubs under emulated stores, in 0.4.0

`escrow bench hub --warmup-s 20 --duration-s 40` on the full chain's hub hardware, with drivers on 8-core VMs. One run each, with no leader killed.
The second had `--accounts 12000000 --backlog 216000` and heaps of 13 GiB, and was stopped before its storm and its audit.

| | 1,800 stores, commit 605cd58d | 6,000 stores, commit 3957bc8e | Goal |
|---|---|---|---|
| Sales a second | 60,000 | 200,000 | |
| The import of stock | 128 s | 504 s | |
| A hub's CPU at peak | 4.4 cores | 13 cores | 3 at 1,800 stores: **missed** |
| A borrow's p50 and p99, at the worst driver | 94 and 196 ms | 570 and 1,400 ms; nearly half timed out | |
| Leases lost at peak | None | About 12,000 in 40 s: **missed** | None |
| 300 stores reconnect: balances; history | 16 s; 20 s: **missed** | Not run | 5 s; 15 s |

**Eight shards do not carry 6,000 stores at this rate.** Leases lapse while a busy leader writes a snapshot. 18,000 stores were not run.

`escrow bench hub --stores 900 --shards 1 --load-divisor 8 --seed 1 --warmup-s 8 --duration-s 4` ran three times on commit 4fa5622d, alternating with
version 0.3.0, on a 32-core AMD EPYC VM that ran nothing else. No lease was lost.

| 150 of 900 stores reconnect to one shard | Each run | Version 0.3.0 |
|---|---|---|
| Balances and compensations, s | 4.8, 5.1, 4.0 | 8.5, 7.5, 8.0 |
| History, s | 7.4, 7.6, 6.7 | 13.3, 11.6, 12.6 |
| Borrow p99 meanwhile, ms | 408, 398, 374 | 437, 350, 419 |
| The stock import before it, s | 51, 52, 48 | 58, 49, 48 |
| CPU time of the whole run, s | 1,063, 1,074, 991: **more** | 924, 790, 819 |

### One store, in 0.4.0

`escrow bench store --seed 1 --duration-s 20 --peer-duration-s 1 --saturated-s 6` ran three times on commit 0266fe7a, alternating with version 0.3.0, on a
32-core AMD EPYC VM that ran nothing else. A window has only 670 sales. PostgreSQL was not run beside this version.

| | Each run | Version 0.3.0 | Goal |
|---|---|---|---|
| p50 at 33 sales/s, ms | 1.5, 1.3, 1.5 | 1.6, 1.4, 1.6 | |
| p99, ms; a bare commit's was 1.2 to 2.9 | 2.6, 2.4, 2.6 | 4.2, 2.8, 2.9 | |
| CPU a sale, ms | 2.8, 2.5, 2.9 | 2.7, 2.5, 2.7 | 3 |
| Largest node's PSS, MiB | 217, 207, 227 | 186, 189, 186 | 200: **missed** |
| Saturated, sales/s | 57,894; 63,287; 59,048 | 61,585; 61,078; 67,915 | No loss: the median is 4% **lower** |
| The imports before the run, s | 28, 29, 31: **slower** | 24, 24, 25 | |

With `--stock plentiful --duration-s 15`, commit 4c3a7a02 alternated with the project's first baseline, 6a15e91. That VM's host was contended.

| | Each run | The baseline |
|---|---|---|
| p99 at 33 sales/s, ms | 3.7, 3.4, 2.9 | 4.5, 4.8, 5.1 |
| Saturated, sales/s | 27,891; 48,904; 52,658 | 16,361; 15,345; 14,661 |
| PSS when saturated, MiB | 414, 463, 504: **more** | 364, 380, 374 |

### Real baskets through a cut, in 0.4.0

`escrow bench baskets --simulated --stores 30 --baskets FILE` on the [Complete Journey baskets](../docs/benchmarks.md#basket-files), with half of the stores
cut off for the first day. Figures are percentages of that day's baskets, and the mean of seeds 401 to 405. "Borrowed" counts the baskets of connected
stores that waited for a borrow, except those with a line that the ledger lacked. An *even split*, in which each store has a fixed, equal share of
every item, refuses 70%.

| Stock | Refused in the cut | Falsely refused | Borrowed | Goal |
|---|---|---|---|---|
| Delivered, exact records | 0 | 0 | 0.32 | 0 refused; 0.5 borrowed |
| Wrong records | 3.37 | 0.96 | 1.30 | 1.5 falsely refused; 1 borrowed: **missed** |
| Wrong records, `goods_in_hand` | 0.002 | 0 | 1.28 | 0.1 refused |
| Imported chain-wide | 63.6 | 63.6 | 39.9 | Below the even split. One that also hands out its remainder refuses 61. |

The rows with wrong records assume that stores also count their empty records. Without those counts, an earlier version refused 16 to 18% on other
baskets. The shelves are not restocked, so on the second day 1.3% borrow, or 3.6% with wrong records.

### The feed into Kafka, in 0.4.0

Two runs of [`KafkaConnectorBenchmark`](../docs/feed.md#kafka). Four stores, the hubs, a broker and a worker with four exactly-once tasks shared
32 cores with other work, at a load average of 86 to 152. Entries had 795 bytes, and each was checked.

| | Measured | Goal |
|---|---|---|
| Entries a second from a backlog, in the fourth round, beside 6,500 and 9,100 sales/s | 79,000 and 99,000: **missed** | 120,000 |
| From a sale to a consumer, at 12,500 and 7,800 sales/s: median; maximum | 1.5 and 2.0 s; 2.4 and 2.8 s | 5 s at 60,000 sales/s, which was not run |

### Other calls, in 0.4.0

One run each, on 32 cores that were shared with other work.

| Call | Measured | Goal |
|---|---|---|
| `bench orders`: 500 orders of 60 lines a second through a hub | p99 125 ms | 250 ms |
| `bench hub --reads 20000`, with 200 stores: one basket's availability; random baskets | 20,000/s at a p99 of 19 ms; at most 15,400/s: **missed** | 20,000/s at 20 ms |
| `bench hub --statements 500`, on less history than the goal's, and stopped before its checks | p99 89 ms: **missed** | 50 ms among 200 million operations |

## A storm on version 0.4.0

Development builds ran three times each, alternating with version 0.3.0, on a 32-core AMD EPYC VM that ran nothing else. The backup was on, and no run had
a wrong answer.

`escrow bench hub --stores 900 --shards 1 --load-divisor 8 --seed 1 --warmup-s 8 --duration-s 4`, on commit 87965aad. The goals are for 1,800 stores, which were not run.

| 150 of 900 emulated stores reconnect | Each run | Version 0.3.0 | Goal |
|---|---|---|---|
| Balances and compensations, s | 4.6, 4.6, 4.3 | 7.8, 9.4, 7.3 | 5 |
| History, s | 7.0, 7.0, 6.8 | 12.0, 13.7, 11.7 | 15 |
| Borrow p99 meanwhile, ms | 345, 389, 353 | 431, 459, 388 | |
| The stock import before it, on commit 41092cca, s | 63, 51, 48 | 55, 48, 50 | |

`escrow bench storm --stores 10 --cut-stores 4 --warmup-s 30 --seed 1`, on commit 14b0574c. The host was contended in the first pair. That build's generator
also redeemed points that the ledger lacked, which caused about two thirds of the borrows.

| 4 of 10 real stores reconnect | Each run | Version 0.3.0 | Goal |
|---|---|---|---|
| Recovering stores' p99 in the worst 5 s, ms | 40, 15, 13 | 17, 12, 12 | 25: **missed** once |
| Other stores' p99 in the worst 5 s, ms | 97, 95, 93 | 102, 93, 95 | 50: **missed** |
| False refusals at recovering stores, %; the others had none | 0.12, 0.12, 0.12 | 0.12, 0.18, 0.12 | |

## Version 0.3.0

Each command ran three times, alternating with version 0.2.0, on a 32-core AMD EPYC VM that ran nothing else. Its host had other
tenants. No run had a wrong answer.

`escrow bench store --seed 1 --duration-s 20 --peer-duration-s 1 --saturated-s 6`:

| One store | Each run | Version 0.2.0 |
|---|---|---|
| p50 at 33 sales/s, ms | 1.4, 1.5, 1.6 | 1.7, 1.5, 1.9 |
| p99 at 33 sales/s, ms | 3.0, 3.2, 3.3 | 4.6, 4.6, 4.9 |
| Saturated, sales/s | 59,696; 62,328; 73,061 | 66,369; 75,024; 59,887 |

`escrow bench storm --stores 10 --cut-stores 4 --warmup-s 60 --seed 1`:

| 4 of 10 real stores reconnect | Each run | Version 0.2.0 | Goal |
|---|---|---|---|
| Balances and compensations, s | 1.3, 1.3, 1.8 | 1.1, 2.0, 1.8 | 5 |
| History, s | 13.0, 10.2, 14.7 | 11.2, 11.7, 13.5 | 15 |
| Recovering stores' p99 in the worst 5 s, ms | 18, 18, 35 | 23, 73, 58 | 50 |
| Other stores' p99 before the heal, ms | 59, 56, 58 | 56, 60, 65 | |
| Their p99 after it, ms | 11, 9, 24 | 10, 31, 22 | 50 |
| That in the worst 5 s, ms | 26, 53, 66 | 55, 113, 71 | 50: **missed** |

`escrow bench hub --stores 1800 --shards 1 --load-divisor 8 --seed 1` puts an eighth of the chain's load on one shard, and kills its leader 2 s after
the heal. It ran on commit 45b429ae, a development build of 0.3.0.

| 300 of 1,800 emulated stores reconnect | Each run | Version 0.2.0 | Goal |
|---|---|---|---|
| Balances and compensations, s | 20.5, 15.6, 17.3 | 5.8, 5.8, 8.5 | 5: **missed**; the promise is 60 |
| History, s | 16.3, 15.2, 15.2 | 10.7, 11.2, 16.6 | 15: **missed** |
| Leases that recovering stores lost; the others lost none | 0, 1, 4 | 0, 0, 0 | None: **missed** |

The balances take three times as long as in 0.2.0, largely because a shard checks every item
for each store that reconnects (`journal/version-3-cost.md` in the repository).

## Real baskets through a cut

`escrow bench baskets --simulated --stores 30 --baskets FILE` on the
[Complete Journey baskets](../docs/benchmarks.md#basket-files), with half of the stores cut off for the first day. Figures are
percentages of baskets, and the mean of seeds 401 to 405. "Borrowed" counts the baskets of connected stores that waited
for a borrow, except those with a line that the ledger lacked. The baseline is an *even split*, in which each store has
a fixed, equal share of every item. It refuses 70% on the first day, and 84% on the second.

| Stock | Refused in the cut | Falsely refused | Borrowed | Goal |
|---|---|---|---|---|
| Delivered, exact records | 0 | 0 | 0.39 | 0 refused; 0.5 borrowed |
| Wrong records | 3.37 | 0.95 | 1.28 | 1.5 falsely refused; 1 borrowed: **missed** |
| Wrong records, `goods_in_hand` | 0 | 0 | 1.27 | 0.1 refused |
| Exact records, after a run on staples | 0 | 0 | 0.42 | 0 refused |
| Imported chain-wide | 63.5 | 63.5 | 39.6 | Below the even split. A split that also hands out its remainder refuses 61.1. |
| Second day cut: exact records | 0 | 0 | 3.9 | |
| Second day cut: wrong records | 7.2 | 4.5 | 5.0 | |
| Second day cut: imported chain-wide | 61.2 | 61.2 | 43.7 | Below the even split |

- The rows with wrong records assume that stores also count their empty records. In a model's runs of 0.2.0 on two other sets of
  baskets, 0.5% and 1.2% were refused with those counts, and 16% and 18% without.
- With wrong records, the first day's cut oversold 59 units, and the connected stores falsely refused 0.11%. On a first
  day without a cut, 0.98% borrowed.
- The allocation policy was tuned on half of the stores. With wrong records, the other half had 0.92% falsely refused
  and 1.23% borrowed.
- The shelves are not restocked, so the second day is harder. After a first-day cut, 2.9% of the second day's baskets
  borrow, or 3.5% with wrong records.
- With chain-wide stock, the cut-off half holds more than the oversell limit, so connected stores falsely refuse 0.3 to
  0.6%. They refuse more when a day is replayed much faster than the default 60 s.

One run of `escrow bench flash-sale --simulated --stores 180` sold the following numbers of units, from a stock of
40,000. A *deserted* store has no customers.

| Stocked by | Nothing cut | 30 deserted stores cut | 30 busy stores cut |
|---|---|---|---|
| An adjustment | 40,000 | 40,000 | 40,565 |
| An even split | | 40,000 | 46,628; those stores held 6,690 |
| Deliveries | 40,000 | 40,000 | 46,763; they held 6,840 |

## One store

All runs were on a 32-core AMD EPYC VM that ran nothing else. Its host had other tenants, and was contended in the first
run of each series of three.

`escrow bench store --duration-s 35 --saturated-s 3 --peers postgres`, on the default shelves. A window has only 1,150 sales.

| | Each run | Goal | PostgreSQL 18.6 |
|---|---|---|---|
| p50 at 33 sales/s, ms | 1.4, 1.2, 1.2 | | 2.2, 1.9, 1.8 |
| p99 at 33 sales/s, ms | 2.9, 2.5, 2.9 | | 3.7, 3.2, 2.9 |
| That, over PostgreSQL's | 0.79, 0.80, 1.03 | 0.75: **missed** | |
| Longest wait without a borrow, ms | 7.6, 6.4, 11.7 | 15 | 7.7, 6.9, 6.1 |
| CPU a sale, ms | 2.4, 2.1, 2.0 | 3 | 2.0, 1.8, 1.7 |
| Largest node's PSS, MiB | 181, 178, 178 | 200 | 366, 363, 365 |
| Saturated, sales/s | 34,043, 50,862, 57,928 | | 7,066, 8,099, 7,582 |

`escrow bench store --burst-s 5 --duration-s 600`: one run of ten minutes at 33 sales/s, after 5 s of saturation.

| | Measured | Goal |
|---|---|---|
| p50, p99, p99.9 | 1.1, 2.0, 4.9 ms | |
| Longest wait; no sale borrowed | 47 ms | 15: **missed** |
| CPU a sale | 1.8 ms | 3 |
| Largest node's PSS at the end | 222 MiB | 200: **missed** |

`escrow bench store --stock plentiful --duration-s 1 --saturated-s 6`, alternating with version 0.1.0:

| Saturated | Each run | Version 0.1.0 |
|---|---|---|
| Sales/s; the goal is no loss | 49,537, 68,368, 69,805 | 26,843, 69,098, 63,210 |
| p99, ms | 14.1, 9.0, 8.9 | 23.7, 9.3, 10.9 |
| Largest node's PSS, MiB | 395, 417, 417 | 611, 712, 658 |

One till at a local cluster on a RAM disk, where a sale's p50 is 0.7 to 0.9 ms and its p99 2.2 to 3.0 ms:

| Event | Measured |
|---|---|
| The first 2 s of a new leader, one run | p50 1.5 ms; longest wait 3.1 ms |
| An import of 400,000 products, two runs | p99 4.8 and 5.7 ms; longest wait 8.6 and 25 ms |
| A killed follower with those products, from its JVM's launch to `/readyz`, four runs | 1.2 to 1.3 s, against a goal of 2 s |

## Failover

`escrow bench failover --rate 500 --accounts 600000`, with 5 stores, 3 shards and one round of each fault. That is three times a store's
peak rate, but under 1% of the chain's. Times are in ms. No round lost a lease, and only `store_cut` had a false refusal.
The separate machines had earlier sales, so their 19 refusals for exhausted points are not judged.

| Set-up | Hardware | Code |
|---|---|---|
| Separate machines | A 2-core VM for each node, with 20 ms to a hub and 25 ms between hubs, through tunnels that use the VMs' cores. The faults were injected with `--start-at`. | Before the followers' warm-up, and before the fixes noted below |
| One machine | A shared 32-core VM, at load averages of up to 100 | 0.2.0 |

**A store's leader fails,** on separate machines. The goals are no sale above 300 ms, and within 2 s a p99 of at most 1.5 times the one
before. Tills do not prefetch here, so the p99 of all sales is a borrow. Each p99 is of only a few hundred to two thousand sales.

| Fault | Longest covered sale | Longest borrow | p99 before, and from 2 s | The same for covered sales | Result |
|---|---|---|---|---|---|
| `kill` | 68 | 140 | 60, 61 | 13, 14 | |
| `pause` | 191 | 111 | 61, 59 | 13, 22 | Covered p99 **missed** |
| `stalls` | 141 | 264 | 59, 64 | 12, 21 | Covered p99 **missed** |
| `disk_hang` | 202 | 117 | 60, 64 | 11, 17 | Covered p99 **missed** |
| `uplink_cut` | 40 | 255 | 68, 59 | 13, 18 | |
| `delay` | 272 | 467 | 57, 58 | 10, 15 | **Missed** |
| `packet_loss` | 214 | 87 | 64, 213 | 12, 213 | **Missed**: the handover took 7 s |
| `inbound_cut` | 449 | 520 | 64, 68 | 12, 13 | **Missed**; its fix is only simulated |
| `slow_disk`, 50 operations/s | 117 | 172 | 62, 93 | 16, 92 | **Missed**; with its fix the leader hands over in about 1 s |

On one machine, the longest sale was 110 ms for `kill`, 118 for `pause` and 222 for `stalls`. The covered p99 rose 1.1, 2.0 and 1.2 times.

**A hub fails.** The goal is no borrow above 600 ms. Each round has about 400 borrows.

| Set-up | Fault, and its longest borrow |
|---|---|
| Separate machines | `hub_loss` 315, `hub_cut` 262, `hub_delay` 286, `shard_pause` 394, `shard_delay` 246, `shard_slow_disk` 201, a follower that cannot receive 296 |
| One machine | `hub_pause` 518, `hub_disk_hang` 207, `shard_kill` 279, `shard_stalls` 109, `shard_disk_hang` 194, `follower_stalls` 123, `gateway_disk_hang` 345 |
| Simulated | `shard_inbound_cut` 323, `shard_packet_loss` 236, `follower_disk_hang` 199 |

The last row is from `--simulated --items 2000 --accounts 150000 --rate 600 --fault-s 6 --seed 2`.

**Interference,** on one machine:

| | Longest covered sale | Longest borrow | Covered p99 before, and meanwhile |
|---|---|---|---|
| `import` of 400,000 products, its first 18 s | 33 | 236 | 5, 8 |
| `audit` | 41 | 256 | 9, 14 |
| `blocks` | 15 | 214 | 6, 4 |
| `large_baskets` | 367 | 84 | 8, 9 |
| `store_slow_link`, at the other stores | 25 | 738 | 12, 11 |
| `store_cut`, at the other stores | 36 | 1,036, which was refused | 17, 11 |

On version 0.1.0, a killed follower with 400,000 items answered `/readyz` 1.1 to 1.4 s after its JVM's launch, in six restarts on six idle
cores, against a goal of 2 s. On four cores of a busy machine it has taken 2.5 s.

## Flapping links

`escrow bench flap --stores 12 --warmup-s 60 --duration-s 180` on one 8-core VM: one run, with 50 cuts of two stores.

| | Measured | Goal |
|---|---|---|
| The flapping stores' slices, over the others' | 1.000 | 1.1 |
| Their p99, and the others' | 9.7 ms, 11.9 ms | 1.2 times |
| Their false refusals | 0.16% | |
| False refusals at the other stores | 0.016% | None: **missed** |

A sale elsewhere is refused when it needs a unit that only a cut-off store holds. Points are borrowed from the pool, whatever the state
of the member's home store.

## Hubs under emulated stores

`escrow bench hub --stores N --storms 0 --duration-s 120` with 8 shards and realistic shelves: one run each, under a sampling profiler.
Round trips were 20 ms to a hub and 25 ms between hubs, through tunnels that use the VMs' cores. The VMs' speeds differed by about half.

| | 1,800 stores | 6,000 stores, `--accounts 12000000` | Goal |
|---|---|---|---|
| Sales a second | 60,000 | 200,000 | |
| VMs of a hub | 2 of 8 cores | 4 of 6 cores | |
| A hub's CPU | 5.4 cores | 10 cores | 3 at 1,800 stores: **missed** |
| A borrow, p50 and p99 | 61 and 174 ms; none of 5,305 timed out | p50 1.1 to 1.4 s, beyond its timeout | |
| A prefetch, p50 and p99 | 113 and 210 ms | | |
| Leases lost | None, in the imports and the warm-up too | 57,742 | None at 18,000 stores: **missed** |
| Audit | Clean | Not reached: most stores were not fully merged and archived after 10 minutes | |

**Eight shards do not carry 6,000 stores at this rate.** A borrow of a scarce item visits every store, and those borrows saturate the
shards. That run's drivers also lagged by up to 2.8 s, which inflates its figures. A run with 18,000 stores and 16,000 items lost leases too,
and was stopped before its audit.

## A storm of emulated stores

`escrow bench hub --stores 1800` reconnects 300 stores with 720,000 sales each, while the others sell at peak. Hubs ran on 8-core VMs under a
sampling profiler. Round trips were 20 ms to a hub and 25 ms between hubs, through tunnels that use the VMs' cores. Both audits were clean.

| | 8 shards, `--drivers 6`: one storm | One shard's share, `--shards 1 --load-divisor 8` | Goal |
|---|---|---|---|
| VMs a hub | 2, with heaps of 3,500 MiB | 1 | |
| Balances and compensations | 20 s; six shards within 11 s | 4.9 to 6.2 s in four storms with different pacing; the first was the slowest | 5 s: **missed** |
| History | 34 s | 13 to 15 s | 15 s: **missed** |
| The same two, with the leader killed | Not measured | 6.9 s and 23 s, in one storm | **Missed** |
| A borrow's p50: calm, and in the storm | 90 to 96 ms, and 155 to 158 ms; 99 timed out | 76 ms, and 75 to 124 ms | 1.5 times: **missed** |
| Leases lost in the storm | None; some were lost afterwards, 45 s after the heal | None | |
| A hub's peak resident size | 24 to 26 GiB | | 32 GiB |

With the default heap limit, a hub on those VMs grew to 31 to 42 GiB, so set `-Xmx`.

**Fewer shards do not carry this chain.** These runs had one VM a hub and an earlier build. Both were stopped before their audits.

| Shards | Result |
|---|---|
| 1 | Overloaded before the storm: borrows took 1.1 s at the median, and leases were lost. With 225 stores, the balances took 7.4 s and the audit was clean. |
| 2 | One shard took 62 s. The other lost leases, and took between 2 and 5 minutes. |
| 4 | Not measured |

## Imports

Each phase of [the scenario](../docs/benchmarks.md#import) runs while the stores sell. There were 8 shards, with round trips of 20 ms to a hub
and 25 ms between hubs, through tunnels that use the VMs' cores. Each figure is from one run, with a clean audit and **no lease lost**.

**1,800 emulated stores at 60,000 sales/s:** `escrow bench hub --stores 1800 --drivers 3 --items 20000 --import-at-peak --storms 0
--warmup-s 45`, with four 6-core VMs a hub and heaps of 6 GiB. With two 8-core VMs a hub, slightly earlier code
lost leases (`journal/fan-out.md`).

| Phase | Time | Goal | A borrow's p50 and p99, ms | Borrow timeouts |
|---|---|---|---|---|
| Calm | | | 83, 130 | 0 |
| 400,000 products and 12 million accounts | 51 s | 60 s | 95, 644 | 0 |
| Every store's stock, about 65 million records | 145 s | 5 minutes | 118, 1,021 | 47 in 8.6 million sales |
| 5,000 delivered lines at every store | 14 s | | 90, 596 | 0 |

Under 0.1% of sales borrowed. The account numbers are consecutive, and take 0.54 bytes each on a store's link. Numbers with a check
digit take 1.65 and random ones 6.2, so their allowances would miss the 60 s.

**One real store on a 3 Mbit/s link:** `escrow bench import --items 20000 --warmup-s 40`, with each store node on a 2-core VM. No sale
was refused. The goal is a p99 within 1.5 times the calm one, and 120 s for products and accounts.

| Phase | Time | p99 at 33 sales/s, ms | p99 with `--rate 200`, ms |
|---|---|---|---|
| Calm | | 15.6 | 11.0 |
| Products and accounts | 50 s | 14.5 | 17.4: **missed** |
| Stock | 9 s | 14.7 | 11.7 |
| Deliveries | 8 to 10 s | 12.6 | 10.8 |

## Sixty real stores

These runs used [the steps for many machines](../docs/benchmarks.md#on-many-machines), with three-node stores, 400,000 products and the default
shelves. Each hub ran 8 shards on one 8-core VM. Store VMs ran 4.5 nodes a core, unless stated otherwise, and a load generator. Round trips were
20 ms to a hub and 25 ms between hubs, through tunnels that use the VMs' cores. Some VMs lost up to a third of their CPU time to their hosts.
Every audit was clean, and in the measured phases **no store lost a lease without a cut**.

| `bench peak`: 60 stores on five 8-core VMs, 2,000 sales/s | Two consecutive runs | Goal |
|---|---|---|
| p50, ms | 6.9, 8.0 | |
| p99, ms | 22.4, 23.2 | 15: **missed** |
| p99.9, ms | 115, 121 | 130 |
| Sales that borrowed | 0.50%, 0.67% | |
| Their p50, with or without a recall, ms | 104, 105 | 60, or 100 with a recall: **missed** |
| False refusals | 0, 0 | 0.01% |

| `bench import` on that chain: one run | Time | Goal | p99, ms; the goal is 1.5 times the calm 12.9 |
|---|---|---|---|
| 400,000 products and 12 million accounts | 34 s | 60 s | 72.7: **missed** |
| Every store's stock | 19 s | 5 minutes | 18.8 |
| 5,000 delivered lines at every store | 14 s | | 24.3: **missed** |

Each storm ran once, on a chain of 50 stores, with 720,000 operations at each cut-off store. A shard leader and a store leader were
killed 3 s after the heal, when the balances were complete or nearly so. A cut-off VM could send 80 Mbit/s to each hub, which is more than the goals' 20 Mbit/s a store.

| `bench storm` | 18 stores cut off, `--warmup-s 210` | 9 stores cut off, `--warmup-s 240` | Goal |
|---|---|---|---|
| A cut-off VM | 18 nodes on 8 cores | 9 nodes on 2 cores | |
| Balances and compensations | 3.4 s | 2.8 s | 5 s |
| History | 14.0 s | 17.0 s: **missed** | 15 s |
| Recovering stores' p99: before the heal, and in the 45 s after it | 29, 36 ms | 56, 500 ms | |
| Their p99 in the worst 5 s | 59 ms: **missed** | 725 ms: **missed** | 50 ms |
| Their false refusals | 0.06% | 0.09% | |
| Other stores' p99 in the worst 5 s | 22 ms | 19 ms | 50 ms |
| Their borrows' p50: before the heal, and during the merge | 93, 122 ms | 96, 104 ms | 1.5 times |

With 36 nodes on 8 cores and only 90 s of warm-up, the cut-off VMs were overloaded before the heal, and
sales waited for many seconds (`journal/full-chain.md`). In that run, a recovering store with a VM for each node had a p99 of 22 ms in its worst 5 s.

## A borrow

`escrow bench peak`, with 3 shards, 20 ms to every hub and 25 ms between hubs; one run each. Without prefetches, most borrows are of
points from the pool. With them, only borrows of stock remain, which need a recall.

| | Without prefetch: sales that borrow; median | With prefetch | False refusals |
|---|---|---|---|
| 5 stores, a 2-core VM for each node | 4.5%; 57 ms | 0.8%; 105 ms: **missed** | 0 in 20,000 sales |
| 12 stores on one 8-core VM | 3.9%; 53 ms | 0.5%; 100 ms | 0 in 72,000 |
| Simulated, with 1 ms an fsync and no CPU time | 48 ms | 95 ms | |
| The network alone | 45 ms | 90 ms | |
| Goal | 60 ms | 100 ms | 0.01% |

In the first row, a covered sale itself takes 7 ms, because the store's nodes talk through tunnels. The simulated and network rows are for a shard leader in
another hub. One in the store's own hub saves 12 ms from the pool, and 25 ms with a recall. The simulated row is from
`bin/mvn -pl testing/simulation -am test -Dtest=BorrowLatencyTest -Dborrow.storeCount=300`.

## Measured only on version 0.1.0

These figures come from development builds of 0.1.0, with the stock that
`--stock plentiful` now selects. Plentiful stock needs far fewer borrows and less hub work than the default shelves.

### The full chain

1,800 stores as 5,400 processes on 141 VMs, and three hubs of 8 shards on 9 VMs. Each VM had 8 cores, so a store node
had a fifth of a core, which it shared with a load generator. Round trips were 20 ms to a hub, 25 ms between hubs, and
at least 2 ms within a store. Traffic between VMs went through tunnels that use their cores, and their processors
differed by up to a factor of two. Each scenario ran once, as [steps](../docs/benchmarks.md#on-many-machines).

| `bench peak --warmup-s 85 --duration-s 40` | Measured | Goal |
|---|---|---|
| Import of 400,000 products and 12 million accounts, until every node has them | About 280 s | 120 s: **missed** |
| Sales/s | 59,991 | 60,000 |
| p50, p99, p99.9 | 5.5, 21.2, 55.4 ms | p99 10 ms, p99.9 50 ms: both **missed** |
| Sales that waited for a borrow | 0.048%, for 126 ms at the median | 0.1%; 100 ms: **missed** |
| False refusals | 0 | 0.01% |
| A store node's PSS | About 90 MiB; a VM's largest 99 to 116 | 100 MiB: **missed** by those |
| A hub's CPU | 9 to 10 cores | 16 |

| Scenario on that chain | Measured | Goal |
|---|---|---|
| `peak` while one store VM is killed and one hub VM loses power | 60,047 sales/s, p99 24.2 ms, p99.9 202 ms, 0.03% false refusals. Histories were sampled; the audit was not run. | |
| `flash-sale`, 308 busy stores cut | 40,381 of 40,000 sold: 0.95% oversold | 99.9% sold; 2% |
| `flash-sale`, nothing cut | Exactly 40,000 sold | Exactly 40,000 |

### The storm

Every store sells at peak, and each cut-off store has 720,000 operations of backlog. The stores of a VM share an uplink
of 20 Mbit/s for each. Latency is that of the 45 s after the heal. Each column is one run of `bench storm`. The first
two used the chain above, with `--warmup-s 90`. The third used `--warmup-s 130` on 37 such VMs, at the same density but
with only 37 other stores and 2.3 million accounts. **It ran a later build, which was not measured on the full chain.**

| | Full chain | Full chain, hub 3 cut off too | 338 stores | Goal |
|---|---|---|---|---|
| Cut-off stores, and their operations | 308, 221.8 million | 228, 164.2 million | 301, 216.7 million | 300, 216 million |
| Killed 3 s after the heal | A shard's and a store's leader | | The same two | |
| Balances and compensations at all hubs | 24.4 s | 25.1 s | 26.9 s | 10 s: **missed** |
| Every sale readable at all hubs | 36.1 s | 37.1 s | 32.8 s | 30 s: **missed** |
| p99 at the other stores | 20.4 ms | 19.7 ms | 22.7 ms | 10 ms: **missed** |
| p99 at the recovering stores | 73 ms | 146 ms | 43 ms | 10 ms: **missed** |
| Their false refusals | 0.3% | | 0.07% | |
| Other stores that lost their lease for some seconds | Up to 622 | Up to 263 | Up to 36 | |
| Planted overruns, each with one compensation | 1,232 | 912 | 1,204 | |
| `escrow audit`, without a difference | 242 million operations in 53 s | 412 million in 93 s | 219 million in 37 s | |

Only the last run kept the recovering stores within the promised 50 ms, and not in every second: the p99 of its first three
was 109, 289 and 121 ms, while 13 leaders reconnected on each VM. An archived sale takes 25.4 bytes, against a goal of 32.

On a 3 Mbit/s, 600 ms link, one store's balances took 8.4 s (goal 30 s) and its history 56.6 s: 88% of the link's speed,
against a goal of 90%, **missed**.

### Scaling

`bench peak --warmup-s 85 --duration-s 40` with 8 shards, on VMs as above; one run each. The two smaller chains ran at
the same time, with their hubs on the same VMs. Their CPU is that of the hub processes, and the full chain's that of the
VMs.

| Stores | Processes a VM | Sales/s | p50, p99, p99.9, ms | A hub's CPU, cores |
|---|---|---|---|---|
| 18 | 18 | 600 | 5.6, 12.5, 18.0 | 0.7 to 0.9 |
| 180 | 36 | 5,999 | 6.4, 16.0, 23.8 | 1.1 to 1.5 |
| 1,800 | 38 | [Above](#the-full-chain) | | |

### The long cut

`escrow bench long-cut --simulated`, one run each, with 400,000 items. The goal is 0.1% of lines falsely refused.

| Stores and `--store-rate` | Falsely refused | Static even split |
|---|---|---|
| 18 at 3.3 sales/s | 0.004% | 0.064% |
| 60 at 0.33 sales/s | 0.27%: **missed** | 0.70% |

### Headroom

One run each, without errors, on 10, 6 and 2 cores of a shared 32-core AMD EPYC VM. The first two had `--threads 1`. The
first had hub heaps of 1,500 MiB, and the last a heap of 36 GiB.

| `escrow bench` | Measured |
|---|---|
| A three-day cut: `storm --stores 2 --cut-stores 1 --shards 8 --backlog 8640000 --accounts 2000000 --warmup-s 60 --duration-s 100` | Balances 7.0 s after the heal, and the history after 86 s, of which 20 Mbit/s need about 80 at 25 bytes a sale. Slices aim to cover two days: 34% of the cut's baskets had a short line, and most of its sales waited 1 s for a borrow until the merge. |
| Ten times the catalogue: `peak --stores 2 --items 4000000` | Imported in 93 s; p99 15 ms; a store node's resident size about 270 MiB |
| Ten times the stores, simulated: `flash-sale --simulated --stores 18000 --units 400000 --rounds connected,busy` | Exactly the stock sold with nothing cut; 1.2% oversold with 3,000 busy stores cut |

### Other calls

Medians on a local cluster, on a shared 32-core VM.

| Call | Time |
|---|---|
| A basket of 1,000 lines | 3.1 ms |
| The replay of an outcome from disk | 6.2 ms |
| An item at a hub; an operation by its identity | 0.9 ms; 7.6 ms |
| Paging the history; the feed | 80,000 and 65,000 operations/s |
| `import products`, 400,000 rows; `import accounts`, 12 million | 10 to 14 s; 47 s |
| `cluster up`, the first time and later | 31 s; 11 s |
| `demo` on 2 cores | 30 s |
