# The wait at a store's real rate

Goal: at 33 sales/s, a p99 below every peer's and within 1.25 times the floor's. **Missed.** The median is 1.6 times the floor's
and below both peers'; the p99 is 2.7 times the floor's, and about PostgreSQL's. [baseline.md](baseline.md) has those runs.

## Roofline

| Per sale | Least | Measured |
|---|---|---|
| Fsyncs | 3, in parallel | 3; 7% more for the hubs' directives and progress |
| Round trips | Till to leader, leader to follower | The same |
| System calls, leader and follower | About 12 and 5 | The same, and the reports' few a second |
| Wake-ups of the three loops, on a RAM disk | 4 | 5.4 |
| Time | The floor: p50 1.0 ms, p99 1.4 to 1.9 ms | p50 1.6 ms, p99 3.8 to 4.5 ms |
| CPU | About 0.7 ms for the fsyncs; 0.11 ms for all else, as at saturation | 2.2 to 2.6 ms |

The counts are at their least, so the difference is cache misses. On this VM a pointer chase took 6 ns a line when warm. After a
sleep of 30 ms it took 180 ns, and 360 ns when each line had its own 4 KiB page; often 1 ms of sleep had the same effect. **A sale
costs the number of cache lines that it touches.** A quarter of the floor buys about 2,000 misses, for the till, the leader and
a follower together. A follower's heartbeat alone took 370 µs, which is that many.

## The optimizing compiler

[store-process-cost.md](store-process-cost.md) had concluded that C2's code is no faster at this rate, and deferred it for hours.
That was the wrong guess, and why the median had fallen behind `v0.1.0`'s. Inlined code without counters touches far fewer lines.

Four stores of one chain ran different options side by side, on four cores and a RAM disk, with 400,000 items. One client sold
at each in turn, 33 sales/s a store, for 25 to 30 s. The host was busy, so only rows of one group compare.

| Options | p50, ms | Leader's and follower's loop, ms a sale | JIT so far, s a node |
|---|---|---|---|
| **After 20,000 sales** | | | |
| C2 deferred | 2.83 | 2.29, 1.06 | |
| C1 only | 2.41 | 1.95, 0.86 | |
| C2 after 2,000 calls | 1.65 | 1.36, 0.53 | |
| C2 only, without tiers | 1.72 | 1.41, 0.75 | |
| **After 15,000 sales** | | | |
| The JVM's thresholds | 1.37 | 1.14, 0.49 | 16.5 |
| The same, with inlining limits of 120 and 800 bytes, and no unrolling | 1.38 | 1.15, 0.50 | 8.6 |
| **After 35 s at 33 sales/s** | | | |
| C2 deferred | 2.60 | 2.24, 0.95 | 3.0 |
| C2 after 5,000 calls, limits 120 and 800 | 2.19 | 1.79, 0.84 | 4.7 |
| C2 after 1,000 calls, limits 120 and 800 | 1.41 | 1.20, 0.53 | 7.5 |
| C2 after 1,000 calls, limits 70 and 500 | 1.48 | 1.23, 0.55 | 5.9 |

The last row was chosen; saturation later raised the limits ([sale-path.md](sale-path.md)). An idle store fell from 38 to 25 ms
of CPU a second. The price is paid in a node's first minutes. With five cold stores and a hub on four cores and a shared disk
(`bench peak --stores 5 --shards 1 --warmup-s 35 --duration-s 45`), p50 fell from 3.6 and 4.2 ms to 3.0 and 3.0, but p99 was
12.7 and 18.5 ms against 10.1 and 13.1. That was before compilation got a lower priority than the loop.

## Memory

C2's code cost the leader about 8 MiB. Side by side, each change by itself, in the leader's PSS:

| Change | PSS | Kept |
|---|---|---|
| No method profiles in the AOT cache | 5 MiB less; the same p50 | Yes |
| A young generation that starts at 4 MiB | 3 MiB less; a pause of 1 ms every 3 s, against 1.3 ms every 6 s | Yes |
| One C1 compilation a method, with little inlining | 4 MiB less; the same p50 | Yes |
| C1 thresholds × 3 | 1 MiB less; p50 0.07 ms higher | No |
| C2 only | 13 MiB less; p50 1.1 ms higher after 4,000 sales | No |

A leader has 105 MiB in `bench store`, so the goal of 100 is missed; one reached 117 after four minutes on a real disk. Of a
leader's memory, 30 MiB is heap, 25 the AOT cache, 20 code, and 3 to 8 direct buffers. Not tried: sharing the native libraries, which
each process extracts for itself (3 MiB).

## The start got slower

A follower with 400,000 items, restarted on four cores, was ready after 2.4 to 2.6 s at `f05c6f3`, against 1.7 to 1.8 s at `cd65587`.
The goal of 2 s is missed. In a later series at 2.8 to 3.0 s, restoring C1's inlining gave 2.6 to 2.7, and restoring method profiles
(from a short training) 2.5 to 2.8. The rest is unexplained; C2's early work and the other commits in between were not separated.

At `9b45fbd`, timed from the JVM's launch to `/readyz` on six otherwise idle cores, it took 1.1 to 1.4 s, of which 0.25 replayed the
catalogue. No commit in between was aimed at the start, so the method and the machine's load probably explain the difference.

## What did not work

- **Training the AOT cache with C2,** so that nodes compile the sale path at their start from recorded profiles. Nodes compiled 2,000
  small methods, but left the large ones at tier 2, and p50 stayed at 2.7 to 2.8 ms. The likely reason is that the JVM waits for every
  class that the recorded compilation saw, of both roles. Training also took twice as long.
- **`O_DIRECT` with 512-byte or 4 KiB writes, `O_DSYNC`, and smaller page cache folios:** 1.11 to 1.16 ms for all six variants.

Three more designs ran side by side on the shared disk, in two windows of 60 s. The p99s are within its noise.

| Design | p50, ms | p99, ms | Leader's loop, ms a sale |
|---|---|---|---|
| As it is | 2.16, 2.02 | 7.9, 5.2 | 1.31, 1.28 |
| The leader always syncs in the background | 2.17, 1.99 | 6.3, 4.4 | 1.19, 1.11, and the other thread |
| The leader polls without sleeping until the acknowledgement | 2.10, 1.99 | 7.5, 4.8 | 1.50, 1.45 |
| One entry in flight | 2.15, 2.04 | 8.0, 4.5 | 1.34, 1.30 |

## What is left

A trace of 1,278 sales' system calls, on shared cores and a RAM disk, split the median into 0.4 ms in the load generator, 0.5 ms
between it and the leader, 0.3 ms to propose, 1.0 ms to replicate and 0.15 ms to answer. In its slowest 1%, single wake-ups and the
replication step took 2 to 12 ms, mostly with no collection or compilation running; the floor's p99 was 8.7 ms there too. That
describes a busy host. The quiet machine's tail was not traced, but two causes are known:

- One sale in twenty arrives during another, and waits for its fsyncs. That alone puts the p99 near twice the median.
- A full collection takes 40 to 80 ms, and comes once in 10 to 20 thousand sales. The benchmark's fast warm-up moves one, and a
  snapshot, close to its window, whose p99.9 was 29 to 82 ms against the baseline's 8 to 12.

The leader's profile is flat: a third kernel, a tenth TLS, and no other step above 6%. Only a much shorter path would reach the goal,
without Netty's pipeline, protobuf or a Raft library.

## The full collections' garbage

The guess had been that a full collection every 20,000 sales was the price of a small heap. But the old generation grew by about
400 bytes a sale, and a class histogram showed 2,381 Raft entries: the log's cache of 512 KiB holds 70 s of a store's sales, so
every entry was promoted before it died. The cache now keeps 64 entries at most. Two stores side by side, on six cores each, with
`bench store --rate 200 --duration-s 400`:

| In those 80,000 sales | Before | After |
|---|---|---|
| The leader's full collections, after the one that follows the warm-up | 3 | 0 |
| A follower's | 3 | 1 |

The one after the benchmark's fast warm-up remains, and can still fall into the window at 33 sales/s. In those two runs the p99.9 fell
from 27 to 18 ms, and the leader's PSS at the end was higher, 118 MiB against 112.

On a quiet VM, in alternating runs against `915b6ba`, the change is within the noise at 33 sales/s. The first series looked like a
regression, so it was repeated with twice the window, and without the peers between the runs.

| | `915b6ba` | After |
|---|---|---|
| 30 s, against `9b45fbd`: p99, ms | 3.1, 4.0, 2.7 | 5.2, 4.0, 4.7 |
| Saturated for 6 s, sales/s | 72,932; 66,552; 66,536 | 60,983; 71,363; 67,986 |
| 60 s, against `1493c61`: p99, ms | 3.6, 4.8, 3.5 | 2.9, 4.0, 3.4 |
| The longest wait, ms | 80, 95, 53 | 10, 84, 54 |
| PSS, MiB | 110, 113, 114 | 111, 111, 108 |
| Saturated for 3 s, sales/s | 60,614; 49,558; 62,089 | 68,409; 61,926; 69,115 |

**Shenandoah** would have no such pause. With a soft limit of 64 MiB, one run each on six busy cores, its pauses were below 1 ms. But
the leader's PSS was 127 MiB in generational mode and 133 with the compact heuristics, against 106. The compact heuristics collected
without a break, at 100 ms of CPU a sale; the generational mode took 12.6 ms against 3.6, on a machine that was by then twice as
slow. It was not tuned further, since memory and CPU are goals too.
