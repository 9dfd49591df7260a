# Store nodes that share their cores

The full chain runs 36 store nodes on each VM of 8 cores, and is measured minutes after their start. The p99 was several times
that of a store with cores of its own, and [the first guess](full-chain.md) was that nice values would protect the sales.

## Where the CPU goes

Four stores with 400,000 items on a shared machine, by thread, in ms/s for the three nodes of a store that sells about 33 baskets a second:

| Seconds of load | Event loops | Log thread | C1 | C2 | Warm-up | Background and collector |
|---|---|---|---|---|---|---|
| 0 to 30 | 134 | 7 | 56 | 362 | 63 | 7 |
| 30 to 60 | 69 | 5 | 19 | 127 | 45 | 4 |
| 60 to 90 | 67 | 6 | 15 | 82 | 38 | 8 |
| 120 to 150 | 64 | 5 | 7 | 64 | 29 | 4 |

The limit is about 26 ms/s: three fsyncs and their wake-ups. In 150 s the loops took 12 s, the compilers 25 s and the warm-up 6 s, and
the start and the import had taken another 10 s of compilation. C2 compiled 2,800 methods a node, at 3.4 ms each. Its code saves a store
25 to 55 ms/s, so it repays its cost after 10 to 20 minutes. On idle cores that cost is free; on shared ones, it is the p99.

## Options

`bench peak --items 40000 --stock plentiful --prefetch on --warmup-s 15 --duration-s 40`, on chains of 8 stores whose 24 nodes and generator had 5
cores. Four chains ran side by side on a 32-core AMD EPYC VM that ran nothing else, with one disk and without autogroups. Scheduling
policies were set from outside, with `sched_setattr`. Every run is listed, and none had an error. Times are in ms.

| Option | p50 | p99 | Longest wait for a safepoint | CPU a store, s: loops; compilers |
|---|---|---|---|---|
| Before | 3.6 to 7.9 | 30, 29, 90, 47, 35, 29 | 107 to 298 | 12 to 15; 18 to 21 |
| `SCHED_IDLE` for the compilers | 3.3 to 6.4 | 140, 396, 182 | 693 to 1,628 | 17 to 21; 15 to 18 |
| For the warm-up and the background too | 2.5 to 3.9 | 83, 198, 145 | 577 to 1,191 | 15 to 19; 17 to 20 |
| That, and slices of 0.5 ms for the loops | 2.7 to 3.5 | 197, 129, 83 | 342 to 1,426 | 17 to 18; 18 to 19 |
| `SCHED_IDLE`, and C1 inlines 35 bytes | 2.4 to 3.0 | 88, 73, 106 | 596 to 1,244 | 16 to 17; 18 to 20 |
| Slices of 10 ms for threads of low priority | 2.9 to 6.9 | 37, 78, 69 | 142 to 248 | 11 to 16; 19 to 21 |
| **C1 only** | 2.7 to 3.0 | **7.0, 7.1, 7.5** | 128 to 321 | 11; 2.5 |

**A lower priority makes the tail worse.** A safepoint waits for each thread that is inside the JVM, a compiler included, and
that thread waits for a core in proportion to its weight. Starved compilers also leave the loops in slower code. This explains the waits of
230 to 400 ms that a storm had shown. One more run of each, all with C1 only:

| Nice values of the compiler and the background | p99 | Longest wait for a safepoint |
|---|---|---|
| 12 and 8 | 6.0 | 192 |
| 12 and 8, and slices of 0.5 ms for the loops | 5.8 | 315 |
| 0 | 6.5 | 4 |
| 0, and those slices | 6.4 | 11 |

`bench storm --cut-stores 7 --backlog 200000 --kill-after-s 0 --warmup-s 45 --duration-s 20`, on the same layout, one run each. The VM waited
764 s for its host, and the last three chains healed within 3 s of each other on one disk, so **the figures after the heal do not rank the options.**

| Option | Recovering p99: before the heal; after it; worst 5 s | Longest wait for a safepoint | CPU a store around the heal, ms/s |
|---|---|---|---|
| Before | 63; 81; 196 | 455 | 563 |
| C1 only | 11; 133; 206 | 281 | 237 |
| **C1 only, nice 3** | 7; 111; 137 | 31 | 225 |
| C1 only, nice 0, short slices | 7; 146; 328 | 18 | 252 |

So the launcher gives the nodes of a host with more than two a core C1 only, at nice 3. The warm-up then needs 600 sales, not 3,000, which
took up to 10 minutes on a busy host. The threshold of two lies between the measured 4.8 and a store on its own machines; it was not tuned.

**The price.** After two minutes, a store's loops took 142 ms/s against 79 to 91 with C2, on a machine with a load average of 80. A
comparison of the p99 after 200 s of load exceeded its timeout on a contended host, and gave no figures. So it is not shown that C1 is still
better once C2 has finished, and its median is then likely to be worse.

| Not chosen | Why |
|---|---|
| More inlining in C1, so that C2 compiles fewer callees by themselves | 2,430 compilations against 3,580, but the same CPU time |
| Disabling nine of C2's loop optimizations | 10% less of C2's time, within the noise |
| C2's thresholds 10 to 50 times higher | The loops stay in profiling code: 445 ms/s against 200 to 270, in one run on an overloaded machine |
| Switching C2 on when cores are idle | Not built. The flags are not manageable, and a method that C2 has refused once never returns to it. |

## Wake-ups

A sale blocks the leader's loop 4 times, and each follower's 4 times: once for the append, and three times in `fdatasync`. On an ext4 without
a journal, Linux 7.3 writes the data, then the inode, whose modification time has changed, and then flushes. The floor pays the same.

On a noisy machine the followers woke 160 times a second for messages, where sales explain 35. [The slow-leader measurement](slow-nodes.md) sends 324
messages a round, and ordinary delays of 20 ms restarted it every 4 s. The followers' noise score now raises the delay that counts as long, by up
to 20 ms. On virtual time, with log-normal delays, 33 commands a second and 10 seeds; Raft itself sends 134 to 145 messages a second:

| Median one-way delay, ms | Probe messages a second: before; after | Demotion of a leader with 60 ms more round trip, s: before; after |
|---|---|---|
| 1.5 | 38; 21 | 2.3 to 3.3; 2.2 to 2.8 |
| 3.5 | 67; 38 | 3.0 to 3.2; 2.6 to 3.3 |
| 5 | 112; 40 | 2.9 to 6.7; 3.4 to 3.5 |

## What stands in the way

With C2's code, a sale takes about 2 ms of CPU on three nodes, against a goal of 0.9 and a limit of 0.8. A follower's profile has 29% in system calls,
of which `fdatasync` is 12 points and the rename of the progress file 7. No Java method has more than 3% by itself. Timers wake a store's loops about 50 times a
second, by their periods; merging them was not built, because that is a tenth of the wake-ups, and none is on a sale's path.
