# The sale path at saturation

The serial collector and the heap's resizing were later replaced: see [store-pauses.md](store-pauses.md).

Goal: 60,000 sales a second from 256 tills on one store, at a p99 of 10 ms or less, without a cost at 33 sales a second.

Figures marked *quiet* are from a 32-core VM that ran nothing else, one run each, after a warm-up at 2,000 sales/s. Its host had other
tenants: equal settings differed by up to 15% on one VM, and more between VMs, so only rows of one table compare. The others are from 14
cores of a VM with a load average of 15 to 45 and a shared disk.

## Result

`escrow bench store --warmup-s 15 --duration-s 3 --saturated-s 6`, quiet, in alternating runs; `5648e25` also had `--peers postgres,valkey`.
Every run is listed, and each ended with `errors=0`. The rate and the ratio are met. **The p99 is missed in two runs of three.**

| | `v0.1.0` | `5648e25` |
|---|---|---|
| Seeds | 655164086, 620686346, 463744037 | 776418406, 16604731, 110690967 |
| Saturated, sales/s | 13,463; 16,195; 18,377 | 70,940; 64,429; 64,015 |
| Saturated p99, ms | 40.9, 28.0, 24.1 | 8.99, 10.77, 10.28 |
| Saturated p99.9, ms | 65, 33, 30 | 25, 31, 22 |
| Saturated PSS, MiB | 371, 378, 385 | 624, 616, 633 |
| PostgreSQL, sales/s | | 7,970; 8,270; 7,565 |
| Valkey, sales/s | | 6,847; 7,810; 7,426 |
| Over the best peer | | 8.9, 7.8, 8.5 |
| p50 at 33/s, ms | 1.76, 1.70, 1.33 | 1.36, 1.45, 1.55 |
| p99 at 33/s, ms | 4.2, 2.9, 3.5 | **55.6**, 2.9, **58.1** |
| CPU a sale at 33/s, ms | 2.5, 3.3, 2.0 | 3.1, 3.3, 4.3 |
| PSS at 33/s, MiB | 219, 209, 192 | 116, 116, 115 |

The window at 33/s holds only 100 sales, 5 to 8 s after the warm-up, so its p99 is the slowest or the second slowest sale. The two waits of
56 and 58 ms were not traced. They match the full collection with which `HeapCompactor` follows the end of a load; a borrow takes as long.

## Roofline

A closed loop of 256 tills reaches 60,000 a second if a round takes 4.3 ms. Sales travel in groups of 60 to 90, one for each Raft
entry, and a group passes these stages in turn.

| Stage | Least, for a sale | Measured (quiet) | Threads | Limit alone, sales/s |
|---|---|---|---|---|
| The load generator: a write, a read, the checks | 30 µs in the kernel | 60 to 90 µs | 8 | 90,000 to 130,000 |
| The leader's sockets, HTTP and JSON | 20 µs in the kernel | 41 to 58 µs | 4 | 70,000 to 97,000 |
| The leader's event loop | 4 µs to apply | 11 to 15 µs | 1 | 67,000 to 90,000 |
| A follower's event loop, with its fsync of 0.55 ms an entry | 4 µs to apply | 8 to 11 µs | 1 | 55,000 to 70,000, more with larger entries |
| Reports and the archive | | 7 to 10 µs | background | |

Each stage takes about half a millisecond for a group, and each thread of the leader is 75% to 85% busy. So no single stage is the
limit any more, and a tenth less in one of them gains 1% to 3%. Only what speeds all of them up still shows: the compiler, and the host.

The p99 is about the p90 plus one young collection, as long as more than 1% of sales meet one. Each collection stops 256 sales, so that
needs 25,600 sales between two of them. At 17 KB a sale, eden must hold 435 MB.

## What each change gained

| Change | By itself |
|---|---|
| Connections move to four I/O threads above 4,000 requests/s | Socket calls and the codec, 45% of the loop, left it: 11,000 to 15,000/s under load |
| Parsing on the I/O thread or the follower | 27% of the loop left it |
| Lines as plain bytes in commands and records | Applying fell from 4.2-4.5 to 3.9-4.0 µs |
| Recent outcomes are read from the buffer or the open file | Lookups fell from 9% of the loop to 2.9% |
| Parser buffers for each thread | From 4.4% of the I/O threads to 0.5% |
| **The optimizing compiler starts early** | Quiet, 5 to 10 s into the load: from 38,400, 44,400 and 45,400/s at p99 14 to 17 ms, to 66,900/s at 9.9 ms |
| A young generation of 256 MiB, not 64 (with a tenuring threshold of 1) | Quiet: from 66,900-72,800/s to 74,200-77,800; p99 from 8.7-9.9 ms to 8.4-8.7 |
| 400 MiB, not 128 (without class unloading) | Quiet: from 44,800 and 46,400/s to 53,900; p99 from 12.9-13.6 ms to 11.4 |
| Inlining limits of 120 and 800 bytes, not 70 and 500 | Quiet: from 44,800 and 46,400/s to 49,700. The JVM's own limits gave 50,900. At 33/s it cost 1 to 2 MiB, and 1 to 2 s of CPU once |
| The thread that sends a receipt encodes it | The loop fell from 19.2 to 18.3 µs and the I/O threads rose by 2, in alternating windows of one run; throughput rose by 1% |
| A digest for each thread, cached routes, a direct time format | They took 1.6%, under 1% and under 1% of the leader's loop at 33/s; the gain is below the noise |

The compiler was the gap. An earlier profile blamed allocation and hand-offs, but it was a profile of code that still collected type
profiles: the thresholds that kept an idle node small held the optimizing compiler back for 200,000 sales, and for minutes in code that
runs once an entry. [The cost of a store process](store-process-cost.md) has the thresholds that now serve both rates.

At 33 sales a second none of the threads or memory exists. `LoadMonitor` gives a busy leader 500 MiB of young generation, and its followers
125. The price is that memory, and a full collection of 45 to 90 ms when a load begins and another after it ends.

## Designs tried against the remaining distance

- **Lowering the compiler's thresholds only under load** (commit 8a8e919). They cannot be set through the management interface, so the node
  wrote them through HotSpot's exported structure tables. It worked, and was removed once low thresholds proved better at 33/s too.
- **Eight I/O threads.** Quiet: 44,800 and 46,400/s against 53,800 with four. Waking a thread costs about 15 µs in this VM, and the loop
  wakes each one once an entry, so it took 19 µs a sale instead of 15. The guess had been that four threads at 77% were the limit.
- **Polling instead of sleeping**, to save those wake-ups. Quiet, against 58,100/s without: 63,000 with the I/O threads polling for 1 ms,
  49,500 with the loop too, 56,700 with eight threads, and 68,100 with six threads and 0.2 ms. Those figures follow the time for which the VM
  waited for its host (2 to 19 s) better than the setting. In alternating windows of one run, limited by its generator, polling gave 36,800
  and 39,500 against 39,900, for 20 to 30 µs more CPU a sale. Not kept: the gain is unproven, and the cost falls on a host's other nodes.
- **A tenuring threshold of 1**, to copy survivors once: collections of 4.6 ms against 5.1, and no change in p99.

Not built: decoding a record once for the state machine, the report and the archive. It would cut allocation by 30%, but make the loop feed
both from memory, beside the scan that a backlog needs anyway. The larger eden has the same effect on the p99.

## Other things that did not work

- **A free ratio of 100** was meant to grow the heap to its limit. The heap did not grow at all. `YoungGenerationSizerTest` now checks the sizes.
- **The largest young generation on followers too.** Their first two collections took 40 ms each, at the same moment on both. The likely cause
  is new memory: a tenth of first touches of a huge page took 10 ms in this VM.
- **Reading a column through `ByteString.byteAt`** made a 1,000-line basket take 380 to 1,470 µs against 170 to 250.
- **Judging load by a quarter of a second.** A burst after a stall counted as load, and caused two full collections.
- **Moving the parser dropped a check** in the same method: a store that has never connected must record nothing. The simulation caught it.

Choosing a connection's thread when it is accepted would leave long-lived connections on the wrong one, and rebalancing with
`Connection: close` would lose a till's pipelined requests.

## The tail

One store at 500 sales/s, open loop, one run each. Its files were on tmpfs, so that the shared disk's stalls do not hide the node's own.
The p50 was 0.9 to 1.2 ms. Sales that waited for a borrow are left out; in an undetected cut such a sale waits for its timeout of 1 s.

| During | p99, ms | Longest wait, ms | Cause |
|---|---|---|---|
| 36 s with a snapshot on each node | 4.1 | 86 | A full collection; the captures took 0 to 1 ms |
| A cut, until it is detected and after | 5.6 | 21 | |
| The heal | 12 | 53 | Not found |
| Slices for 200,000 new items | 7.6 | 41 | A young collection of 16 ms; the rest was not profiled |
| The same, in another run | 46 | 87 | A full collection |
| Slices for 20,000 new accounts | 5.3 | 14 | |
| A follower's catch-up from a snapshot | 4.1 | 11 | |
| A follower's catch-up after a pause of 6 s | 16 | 75 | A full collection |

**A snapshot's capture** held the loop for 5 to 137 ms, in 24 captures. Sharing the slices' pages instead of cloning 3 MB, and taking a
snapshot in the AOT training run, left 6 to 45 ms: the rest was encoding small sets, in code that runs too rarely to be compiled. Cloning those and
encoding them in the background left 0 to 4 ms, in 19 captures.

**Each 10 MiB of compiled code** caused a full collection of 80 ms. `SweeperThreshold` now prevents it.

**What is left is `HeapCompactor`'s full collection**: 50 to 80 ms, once in about 20,000 sales. It takes 57 ms even without garbage, for 200,000
objects and the code cache, and `-XX:-ClassUnloading` did not shorten it. At 33 sales/s it delays about 2 sales of those 20,000; at 500 a
second it sets the p99.9.

## Other calls

One till over HTTP, 30 to 100 calls each, with 20 ms to the hub and 25 ms between hubs. Medians in ms.

| Call | Shared disk | tmpfs |
|---|---|---|
| A sale of 10 lines | 5.6 | 1.4 |
| A sale of 1,000 lines | 8.5 | 3.1 |
| Its replay | 7.3 | 2.8 |
| 1,000 unknown skus | 14.9, before the fix | 5.6 |
| A replay from a sealed segment, in the page cache; evicted | 4.9; 6.2 | |
| A redemption at the home store; elsewhere, prefetched | 5.1; 6.2 | 1.7; 1.3 |
| A redemption that borrows | 96 | 56 |

The worst gap was the unknown skus, at 9.3 ms above a plain sale: they were collected in quadratic time, twice, the second time on the leader's
loop. They are now 4.2 ms above it. A borrow needs a round trip to the hub and a commit between hubs, which is 45 ms, and 25 more if another hub
leads the shard.
