# The cost of a store process

The serial collector and the heap's resizing were later replaced: see [store-pauses.md](store-pauses.md).

A full chain has 5,400 store processes. The goals for each are 100 MiB PSS and a start in 2 s, and for a store 3 ms of
CPU a sale at 33 sales a second. With the serial collector and otherwise default options, a node with 400,000 items took
171 MiB, and nearly half of its CPU time went to the JIT compilers.

The choices below of method profiles and of a deferred C2 were later reversed: see [real-rate-latency.md](real-rate-latency.md).

**Method.** One local chain, in which each store ran a different set of options, all at once under the same load: 33
ten-line sales a second each, with 400,000 items. The VM (32 cores) was shared, with a load average of 30 to 120. So the
rows of one table compare with each other, but CPU times are higher than on a quiet machine, and latencies said nothing.
CPU is for a store's three nodes, after the first 15 to 40 s of sales. PSS is the largest node's. Two stores with equal
options differed by 2% in CPU.

## The AOT cache

| Options | CPU to start a node | PSS | Event loop, ms/s | C2, ms/s |
|---|---|---|---|---|
| No cache | 7.3 s | 171 | 224 | 200 |
| Cache | 4.7 s | 171 | 197 | 108 |
| Cache, not relocated | 4.5 s | 151 | 183 | 124 |
| The same, without its method profiles | 4.5 s | 153 | 239 | 154 |
| Not relocated, native heap trimmed | 4.5 s | 135 | 197 | 116 |

- The cache alone saved no memory. The JVM relocates it to a random address, which dirties 57 of its 76 MB in every
  process. `ArchiveRelocationMode=0` leaves 31 MB dirty, and gives up address randomization for that mapping.
- Every node loads every class in the cache. Recording only the store's nodes, not the hubs and the HTTP client too,
  cut the dirty part to 26 MB.
- The profiles make a node compile the sale path as soon as its classes initialize, on followers too. In the 30 s after
  the first 10 s of sales, the loop took 190 ms/s with them and 310 without. This is the remedy for a cold JIT after a
  restart or a failover; a failover was not timed by itself.
- The training run costs about 25 s of CPU on this loaded machine, once for each build and host.

## The heap

The serial collector of JDK 25 expands the old generation for each promotion and collects it only at `-Xmx`. The heap
had 60 MiB for 22 MiB of live data, and kept growing.

| Collector | PSS | Cost |
|---|---|---|
| Serial | 145 | Grows to the limit in the end |
| Parallel, adaptive sizes (another run, beside 133 for serial) | 150 | |
| G1 with a periodic collection | 128 | 8 ms/s more in its threads; pauses of 3 to 15 ms every 12 s, against 2 ms every 8 s |
| Serial with `HeapCompactor` | 115 | A full collection 10 s after the start, and the next after 9 minutes |

The compactor was chosen. Its pause was 45 ms, and 141 ms with four runnable threads a core: the worst wait, but at one
pause in some minutes it is beyond p99.9. It never runs under a high load. The node's class path also omits Bouncy
Castle, whose signed manifest put 7,000 entries on the heap of a process that uses none of its classes.

## The compilers

At 33 sales a second a node wakes with cold caches, and the profile is flat: 25% kernel, and no Java method above 0.5%.
C2's code is no faster there, but compiling it takes minutes of CPU and 25 MiB.

| Options | PSS | Event loop, ms/s | C2, ms/s |
|---|---|---|---|
| Default thresholds | 122 | 169 | 77 |
| C2 thresholds × 10, profiling delayed × 4 | 94 | 205 | 4 |
| × 40, profiling delayed × 4 | 92 | 227 | 1 |
| The same, and no delay before the first compilation | 95 | 182 | 3 |
| C1 only | 88 | 159 | 0 |

C1 only is the best at this rate, but can never speed a saturated store up. The default is the fourth row with
thresholds × 20 and profiling delayed × 2. For a chain that will not be saturated,
`ESCROW_STORE_JAVA_OPTIONS=-XX:TieredStopAtLevel=1` saves another 7 MiB and 12% of the loop's CPU. What the higher
thresholds cost in the first seconds of saturation is not settled: four concurrent runs gave 6,000 to 7,300 sales a
second, C1 only included, because the machine had no idle core.

## Smaller changes, each by itself

| Change | Result | Kept |
|---|---|---|
| Transparent huge pages | Loop CPU 12% to 15% lower in three runs; up to 4 MiB more | Yes |
| A single-segment code cache | 3 MiB less with huge pages | Yes |
| No periodic monitor deflation or service thread cleanup | 5 fewer wake-ups a second and node; 1 ms/s a store | Yes |
| Delaying profiling without raising C2's thresholds | No change: C2's work came from methods that the training had not compiled | No |
| Lower compile thresholds in the training run | No change in CPU; a slower start | No |
| Netty's pooled allocator | No change | No |
| `MALLOC_ARENA_MAX=1` | 1 MiB less | No |
| A young generation of 64 MiB | 48 MiB more at the usual rate; 90 MiB less garbage at saturation | No |

## Where it stands

A node takes 84 MiB idle, and 95 to 106 in its first three minutes of sales. Over 15 minutes, before the code cache change, it moved between 100 and 116,
so the goal is missed by about a tenth. The parts are 33 to 41 MiB of heap (15 of them catalog and slices), 26 of class
metadata, 8 to 14 of code and 15 to 25 of native heap. The next gain is fewer classes: each 1,000 cost about 4 MiB, and Jackson's
data binding alone has about 600.

A restart with the full catalog took 1.8 to 2.5 s at a load average of 40 to 55, of which about 0.6 s replays the
catalog. An idle store takes about 40 ms/s on this machine, nearly all for Raft heartbeats.
