# The baseline

`v0.1.0` is commit `6a15e91`, the first that sold through a cut on real processes. This entry compares it with `99e7717`, in
alternating runs on one 32-core AMD EPYC VM that ran nothing else. Its host had other tenants: the VM's CPUs waited for the
host's for 4, 0 and 22 s in the baseline's three rounds, and for 14, 96 and 43 s in the longer rounds of `99e7717`. Each commit
ran its own load generator. Every run is listed, and each ended with `errors=0`.

The windows are shorter than the defaults. At 33 sales/s, 10 s hold 330 sales, so a p99 is about the fourth slowest sale.

## One store

```sh
escrow bench store --warmup-s 6 --duration-s 10 --saturated-s 4   # 99e7717 also had --peers postgres,valkey
```

| | `v0.1.0` | `99e7717` | Goal |
|---|---|---|---|
| Seeds | 531022070, 520662326, 476258967 | 995270370, 869751107, 371826560 | |
| p50 at 33/s, ms | 1.63, 1.86, 2.43 | 2.19, 2.25, 2.55 | |
| p99 at 33/s, ms | 5.17, 5.01, 8.20 | 4.54, 3.68, 6.42 | |
| The floor's p50, ms | 0.80, 0.87, 1.03 | 0.91, 0.95, 0.95 | |
| The floor's p99, ms | 1.28, 2.39, 1.90 | 1.37, 3.61, 1.69 | |
| p99 over the floor's | 4.06, 2.09, 4.32 | 3.33, 1.02, 3.79 | 1.25 |
| CPU for each sale at 33/s, ms | 5.85, 6.40, 11.23 | 3.12, 3.10, 3.51 | 3 |
| Largest node's PSS at 33/s, MiB | 185, 191, 205 | 112, 113, 111 | 100 |
| Saturated, sales/s | 15,076; 15,534; 14,476 | 31,748; 29,976; 23,761 | 60,000 |
| Saturated p99, ms | 36.5, 28.4, 30.8 | 16.6, 18.6, 21.7 | 10 |
| Saturated, longest wait, ms | 301, 241, 256 | 220, 289, 185 | |
| Saturated PSS, MiB | 279, 275, 281 | 206, 201, 198 | |

Throughput doubled, CPU for each sale halved, and memory fell by two fifths. The median at 33/s is higher in all three pairs, and the
p99 ranges overlap, so no gain in latency at the real rate is shown. Every goal in the table is missed. The ratio of 1.02 came
from a slow floor, not from a fast store.

The peers, in the same three runs of `99e7717`:

| | PostgreSQL | Valkey |
|---|---|---|
| p50 at 33/s, ms | 2.30, 2.49, 2.04 | 1.96, 2.56, 1.74 |
| p99 at 33/s, ms | 4.83, 4.22, 3.39 | 36.2, 45.0, 42.0 (see [peers](peers.md)) |
| CPU for each sale at 33/s, ms | 2.17, 2.22, 1.88 | 1.45, 1.68, 1.29 |
| Saturated, sales/s | 6,651; 7,250; 6,701 | 7,889; 5,865; 7,322 |
| Saturated p99, ms | 76, 72, 71 | 46, 59, 49 |

The store sold 4.02, 4.14 and 3.25 times as much as the better peer, against a goal of 4. Its p99 at 33/s was below PostgreSQL's in
two runs of three.

## Twelve stores

One run of each commit, with seeds 22210449 and 414212327. A window holds about 3,200 sales.

```sh
escrow bench peak --stores 12 --warmup-s 12 --duration-s 8
```

| | `v0.1.0` | `99e7717` | `v0.1.0`, no prefetch | `99e7717`, no prefetch |
|---|---|---|---|---|
| Sales/s | 385 | 406 | 400 | 399 |
| p50, ms | 3.77 | 2.61 | 3.08 | 2.45 |
| p99, ms | 10.25 | 5.57 | 10.62 | 6.06 |
| p99.9, ms | 100.8 | 7.9 | 189.3 | 177.9 |
| Sales that waited for a borrow | 0.13% | 0 | 0.59% | 0.53% |
| Their median, ms | 103 | | 180 | 169 |
| False refusals | 0 | 0 | 0 | 0 |

## Failover

One run of `99e7717`, with seed 316295413 and two rounds of each fault. The longest gap was 91 ms after a kill of the leader,
295 ms after a pause, and 12 ms after the loss of the hub. The longest wait of a covered sale was 333, 308 and 15 ms.

```sh
escrow bench failover --items 20000 --rounds 2 --warmup-s 4 --fault-s 1.5
```

## With the optimizing compiler at the real rate

`v0.1.0` against `f05c6f3`, in three alternating rounds on such a VM, each with `errors=0`. Valkey ran in the first round only.

```sh
escrow bench store --warmup-s 9 --duration-s 60 --saturated-s 1   # f05c6f3 also had --peers
escrow bench peak --stores 6 --items 20000 --warmup-s 12 --duration-s 10 --prefetch on
escrow bench failover --items 20000 --rounds 2 --warmup-s 4 --fault-s 1.5
```

| | `v0.1.0` | `f05c6f3` | PostgreSQL | Valkey |
|---|---|---|---|---|
| `store` seeds | 582748341, 485066533, 397213264 | 453258155, 920179262, 462439319 | | |
| p50 at 33/s, ms | 1.86, 2.01, 1.72 | 1.63, 1.58, 1.61 | 2.49, 2.51, 2.43 | 2.13 |
| p99, ms | 5.01, 6.02, 4.52 | 4.53, 3.83, 4.37 | 3.99, 3.96, 3.89 | 42.2 |
| p99.9, ms | 8.0, 12.3, 8.1 | 81.6, 55.7, 29.1 | 23.4, 12.3, 5.7 | 119 |
| The floor's p99, ms | 1.74, 1.85, 1.91 | 1.67, 1.44, 1.59 | | |
| p99 over the floor's | 2.89, 3.26, 2.36 | 2.72, 2.67, 2.75 | | |
| CPU for each sale, ms | 4.29, 4.19, 3.74 | 2.63, 2.17, 2.32 | 2.30, 2.27, 2.22 | 1.63 |
| Largest node's PSS, MiB | 192, 199, 200 | 106, 105, 105 | | |
| `peak` seeds | 700043316, 742910174, 888801339 | 50715915, 992956392, 762035948 | | |
| p50, ms | 4.23, 3.92, 3.80 | 4.52, 3.60, 3.18 | | |
| p99, ms | 11.6, 10.2, 10.9 | 11.6, 10.1, 8.0 | | |
| `failover` seeds | 671414147, 974176091, 581572767 | 338286268, 162286577, 525738169 | | |
| Longest gap after a kill, ms | 150, 162, 267 | 67, 77, 63 | | |
| After a pause, ms | 619, 752, 489 | 261, 260, 273 | | |
| Longest covered sale after a kill, ms | 175, 188, 275 | 353, 309, 256 | | |
| After a pause, ms | 621, 749, 492 | 339, 370, 567 | | |

The p99.9 at 33/s, which is the second or third slowest sale, is worse than the baseline's in every round, and so is the longest wait after a
kill in two. The `peak` runs measure nodes that are still compiling.

## On a contended host

`v0.1.0` against `214687c`, in three alternating rounds with `errors=0`. The command was `bench store --warmup-s 15 --duration-s 30
--saturated-s 6`. The VM's cores waited for the host for 0, 356 and 72 s in the baseline's runs, and for 134, 509 and 33 s in the candidate's.
Whether contention explains all of the third run's 45,977 sales/s was not determined.

| `214687c` | Seed 340304935 | 127707870 | 570000202 |
|---|---|---|---|
| p50, p99 and p99.9 at 33/s, ms | 1.5, 4.5, 45 | 2.6, 9.3, 18 | 1.2, 4.2, 83 |
| PostgreSQL's p99, ms | 3.6 | 8.5 | 3.8 |
| Saturated, sales/s, and its p99, ms | 63,668; 10.6 | 29,250; 37.9 | 45,977; 18.9 |
| That, over the best peer's | 8.1 | 4.8 | 5.9 |

| `v0.1.0` | Seed 817158154 | 100757430 | 667185660 |
|---|---|---|---|
| p50 and p99 at 33/s, ms | 1.7, 5.3 | 4.8, 24.7 | 1.4, 5.5 |
| Saturated, sales/s | 14,782 | 7,197 | 15,487 |
| The candidate's, over that | 4.3 | 4.1 | 3.0 |
