# A new leader's first sales

A follower never runs the leader's half of a sale: HTTP, JSON, proposing, counting acknowledgements and reporting. So a new leader
interpreted it, and after 12 s its sales still took 2.6 times as long as a warm leader's.

**Method.** One till sold ten lines every 30 ms at the leader of a local store on a RAM disk, after 20 s at about 300 sales/s. The
leader was killed, and the till moved to the next one. The first 2 s hold only 66 sales. Each row is one run, and the rows of a
group ran side by side. Times are in ms.

| Design | Warm p50 | First sale | p50 of the first 2 s | Their longest |
|---|---|---|---|---|
| **A shared VM, load average 30** | | | | |
| No warm-up (99ffae4f) | 1.15 | 11.4 | 5.29 | 30.6 |
| Warm-up | 1.21 | 4.7 | 2.64 | 8.3 |
| Warm-up, trap limits of 0 | 1.30 | 2.4 | 1.77 | 7.2 |
| **A VM that ran nothing else** | | | | |
| Warm-up | 1.21 | 2.4 | 1.64 | 6.9 |
| **Warm-up, trap limits of 1** | 1.28 | 2.8 | 1.56 | 3.9 |
| Warm-up, trap limits of 0 (6d800c34) | 1.37 | 4.5 | 1.34 | 5.5 |
| **The same VM size, alone** | | | | |
| The chosen design, with 400,000 products imported before the kill | 0.73 | 1.9 | 1.52 | 3.1 |

## The warm-up

After its first 100 events, a follower starts three store nodes and a stub shard on one more event loop, with their disks and
network on the heap, and sells 3,000 baskets there over loopback. That store shares nothing with the real node but code, and its
failure only logs a warning. It costs a follower about 6 s of CPU, once, and 20 to 30 MiB of PSS, which makes it as large as its leader.

| Rejected | Why |
|---|---|
| Method profiles in the AOT cache | They cost two thirds of the saturated rate: see [store-pauses.md](store-pauses.md#a-new-leader). |
| C1 after 8 calls | The first sale still took 10.8 ms, and the first 2 s had a p50 of 3.5 ms against 1.1 warm. |
| Letting each node lead for a while | Not built. Real tills would wait for each node's compilation. |
| A warm-up at every start | Not built. Idle stores and short-lived chains would pay for it. |

## Deoptimization

The first guess was that compiled code is enough. But C2 leaves out the branches and receiver types that it has not seen, and an
election then discarded dozens of methods. `PerMethodTrapLimit=0` and `PerBytecodeTrapLimit=0` stop that, but a profile then showed
lambdas allocated through JNI, so they also disable intrinsics. That build saturated at 60,000 sales/s (42,400 on a contended host),
against 63,000 and 68,100 with limits of 1, where only a method that was deoptimized once keeps its untaken branches.

## Dense machines

The second wrong guess was that a low priority makes the warm-up harmless. With a scheduling group for each node, 24 warm-ups held an
8-core VM at full load for 140 s, and sales waited for seconds. The warm-up now pauses for 200 ms after each sale while runnable threads
take more than half of the cores. That was not measured on such a VM.

## Left

A node that becomes the leader before or during its warm-up is still slow, as is the first leader after a restart of all three. The
events of an import can start the warm-up before any sale.
