# A store's own pauses

The fixed young generation was later removed ([store-heap.md](store-heap.md)), and followers now [warm up](leader-warm-up.md).

Tills waited for the store's own work: 50 to 90 ms for each full collection that kept a node near 100 MiB or resized its young
generation, as long for an audit's reads, and seconds behind large baskets. The memory goal is now 200 MiB of PSS.

## The collector

`bench store --shards 1 --stock plentiful --threads 3 --warmup-s 9 --duration-s 15 --saturated-s 4`, without forced collections.
Four variants ran at once on a quiet 32-core VM, each on eight cores with its hubs and load generator, so the saturated rates are
low. Medians of three runs, and of six for the first row. A window has 500 sales, too few to rank the p99s.

| Collector | p50, ms | Longest wait of any run, ms | CPU a sale, ms | PSS, MiB | Saturated, sales/s |
|---|---|---|---|---|---|
| **G1, `-Xms96m -Xmn48m`** | 1.6 | 12 | 2.4 | 169 | 20,900 |
| G1, adaptive young generation | 1.4 | 7 | 2.2 | 199 (180 to 269) | 24,200 |
| Serial, `-Xms112m -Xmn80m` | 1.4 | 8 | 2.1 | 171 | 25,500 |
| Parallel, `-Xms112m -Xmn72m` | 1.4 | 14 | 2.1 | 169 | 20,000 |
| Shenandoah, `SoftMaxHeapSize=96m` | 2.1 | 18 | 5.6 | 154 | 10,600 |
| The same, generational | 2.0 | 8 | 5.6 | 234 | 14,500 |
| ZGC, the same limit; it cannot use the AOT cache | 7.0 | 21 | 47 | 274 | 8,600 |

In the three runs beside Serial, G1's medians were 1.5 ms and 22,900 sales/s: a tenth slower when saturated. G1 was chosen all the
same, because Serial and Parallel free promoted garbage only in a full collection; one Serial run paused for 93 ms outside the window.
The concurrent collectors miss the CPU goal of 3 ms. Outside the window, G1's longest pause was 15 to 28 ms.

A saturated G1 leader grew to 350 to 470 MiB, which a fixed young generation cannot use. `GCTimeRatio=0` was meant to stop that, and
gave 570 to 640. Expanding one region at a time gave 256 MiB, in one run on a shared machine.

Saturated on all cores of the shared machine, one run each gave 36,500 sales/s with a longest wait of 39 ms,
against 28,300 and 294 ms before, under a higher load average. The leader spent 12% of that time in pauses, so a loss is likely.
Regions of 4 MiB in place of 2, which all runs above had, then cut its concurrent collections from 35 to 3 (30,200 sales/s, 179 MiB at 33/s).

## Before and after, on 32 cores

`bench store --warmup-s 15 --duration-s 30 --saturated-s 6 --peers postgres`, with `--stock plentiful` at 99cb0b4. The commits ran
alternately, 4a6757b first, on a 32-core AMD EPYC VM that ran nothing else. No run had an error. The host was contended in two
consecutive runs, as the second row shows. The figures compare all changes between the commits, not the collector alone.

| Each run | 4a6757b | 99cb0b4 |
|---|---|---|
| Seed | 954024341, 319803250, 961776675 | 734845811, 926797045, 455626560 |
| The VM's wait for host CPUs, s | 2, 2, **215** | 2, **380**, 3 |
| p50 at 33 sales/s, ms | 1.4, 1.5, 2.4 | 1.5, 1.6, 1.7 |
| p99, ms | 3.6, 3.8, 8.2 | 2.9, 3.7, 3.2 |
| PostgreSQL's p99, ms | 3.5, 3.5, 5.8 | 3.4, 9.2, 3.8 |
| The floor's p99, ms | 1.5, 1.5, 4.7 | 1.8, 19.3, 4.1 |
| Longest wait, ms | 26.6, 80.3, 11.0 | 6.1, 8.0, 5.8 |
| CPU a sale, ms | 2.2, 2.2, 3.2 | 2.2, 2.2, 2.5 |
| PSS, MiB | 105, 106, 105 | 189, 189, 185 |
| Saturated, sales/s | 66,018, 73,423, 39,504 | 59,919, 16,376, 47,444 |
| PostgreSQL saturated, sales/s | 6,704, 7,728, 8,250 | 8,010, 4,231, 7,921 |
| Saturated p99, ms | 11.2, 8.2, 19.6 | 10.9, 40.0, 17.2 |
| Saturated longest wait, ms | 282, 243, 233 | 143, 66, 142 |
| Saturated CPU a sale, ms | 0.094, 0.085, 0.124 | 0.099, 0.183, 0.120 |
| Saturated PSS, MiB | 632, 632, 609 | 363, 228, 329 |

No long pause remains in these windows at the real rate. Without contention, the p99 fell from 1.02 and 1.08 times PostgreSQL's to
0.84 and 0.86, which misses the goal of 0.75. **The saturated rate fell**, by 28% at the median and by 23% in the mean of the
uncontended runs, against a goal of no loss. The comparison above attributes about a tenth to G1. The rest was not traced, and may
include noise: the floor was slow in the last run too.

## Interference

One till sold ten lines every 20 ms at the leader, on six cores and a RAM disk. Three runs each, in ms. "After" has all changes
together, and the rejected method profiles below, which raised the calm p50 from 1.8 to 2.3.

| During | Before | After |
|---|---|---|
| `/v1/slice-digests` and `/v1/catalog` of 400,000 items: p99 | 75 to 90 | 5 to 8 |
| 1,024 connections that send 1,000-line baskets: p99 | 1,556 to 4,170, and a change of leader | 20 to 43, and none |
| The longest wait in that flood | The same | 224 to 295 |
| A 429 in that flood: p50 | 257 to 438 | 15 to 23 |
| Large baskets accepted in 10 s | 4,876 to 6,611 | 7,407 to 10,555 |
| An import of 400,000 products: p99 | 27 to 31 | 24 to 40 |

- **The audit** reads copy-on-write pages in the background, as a snapshot does, whose capture takes 0.3 ms. A running digest would
  have cost each line of each sale several hashes.
- **Admission** is by size class, from the request's head. One shared budget lets a flood take all of it. A queue for large requests
  would reorder a connection's pipelined requests.
- **The catalog's table** now grows in steps. That gained nothing measurable at 400,000 items, and the import's waits were not
  traced. Growing the array of entries is still one copy, of 8 bytes an item.

## A new leader

It no longer resizes its heap. But its own path is not compiled: its first sale takes 6 to 13 ms, and the p50 of its first 2 s is 4.1 to
5.1 ms. **Method profiles in the AOT cache failed** (commit 8d25a7a). They gave 3.0 to 4.2 ms there, but that
build's warm p50 was 2.3 to 3.0 ms against 1.8, and it saturated at 20,000 to 24,000 sales/s against 58,000 to 69,000 before any of these changes.
The likely cause is that the training runs without C2, which keeps the recorded methods from it.

## Till names

Forgetting an old till would let its expired identity be applied again. So names are still kept, at an estimated 90 bytes each, or 3 MB a year for
100 tills with daily names. The limit now counts only names of which nothing has expired, and still stops a client that invents names quickly.
