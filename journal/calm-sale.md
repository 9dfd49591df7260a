# A calm sale on a dense host

On the full chain a calm sale had a p99 of 35 ms, against a goal of 15. Its event loops took 4.4 ms of CPU and woke 21 times.

**Method.** Four stores with 400,000 items had three cores for their 12 nodes, with the options of a dense host. Four shards and the
generator had two other cores. Each store sold 33 baskets a second, and ran its own build or options beside the others, from a restart. Other
work shared the VM and its disk, so only the figures of one table compare, and the p99 ranks nothing. Equal stores differed by up to 5% in CPU.

## Where it goes

The counts match the full chain's: 3.6 to 4.2 ms in the loops, and 22 context switches. The loops' profile is flat, because each wake-up finds the
caches cold.

| Share of the three loops | |
|---|---|
| TLS and writes to peers | 12% |
| Applying | 9.5% |
| The followers' write and fsync | 8% |
| Polling | 7% |
| All timers; of those, the reports | 5%; 1.8% |
| The rename of the progress file | 4% |

Of the slowest 1% of 15,117 sales, 88% overlapped a slow sale of **another** store, so they waited for the shared disk or cores. Another 8% overlapped a
sale of their own store. One of 33 met a collection, which takes 2 to 6 ms every 20 to 45 s. The capture of a process's first snapshot takes 12 to 29 ms.

The surprise was the [warm-up](leader-warm-up.md). On a busy host it paused after each sale, so each found cold caches, and its three nodes exchanged
heartbeats for two minutes. That was a quarter of a store's CPU.

## Changes

| CPU a sale of all threads, ms; two stores each | 0 to 30 s | 30 to 90 s | 150 to 180 s | Context switches a sale, at the end |
|---|---|---|---|---|
| Before | 11.2, 11.8 | 7.0, 7.2 | 4.4, 4.5 | 21.1, 22.4 |
| After | 6.2, 6.8 | 4.7, 4.9 | 4.2, 4.3 | 18.7, 19.4 |

"After" also wrote all shards' allowance pages in one task. The median stayed at 3.5 ms.

| Change | By itself |
|---|---|
| The warm-up sells in bursts of ten, and only 100 baskets on a dense host | It ends within 15 s, not after 120. That saves 1.2 to 2.4 ms a sale meanwhile. |
| A dense host compiles after 32 calls, not 256 | 4.6 ms in the loops against 5.4 to 6.0 in the first 30 s, for no more compilation. It allows the short warm-up. |
| More inlining in C1, and no concurrent refinement in G1 | 5 to 8% less CPU, and two context switches fewer |
| The leader's fsync wakes the loop only if an acknowledgement or a command waits for it | At most one wake-up a sale; its CPU is below the noise. The simulator does not model the deferred result. |
| `NodeId` has its own `equals` | The generated one took 1.8% of the loops' profile |
| A follower that stays slow beside a fast one starts no [measurement of the leader](slow-nodes.md) | On virtual time, with 50 ms to one follower: from 69 probe messages a second to under a tenth of Raft's own |

## Hosts that lose time

**A leader on a somewhat slower host** was the worst case for its measurement: the score neither reached the threshold nor returned to zero, so the rounds
went on, on the host that could least afford them. A store now also sums its rounds over minutes. On virtual time, all nodes were paused for 1.5% of the
time, and the leader for another 10%, in pauses of 10 ms on average. Ten seeds ran until the handover, or for 180 s:

| | Handovers; their median, s | Probe messages | Raft messages |
|---|---|---|---|
| Before | 8; 48 | 153,872 | 119,936 |
| After | 8; 30 | 52,432 | 91,967 |

At 20% both hand over within about 10 s, and **at 5% both mostly keep the leader.** On four real stores with equal hosts, at 70 sales/s each, the sum
never exceeded 6 of the 20 that it needs. Continuing the rounds from a sum of 5, at a cost of 1 each, was slower and sent more probes.

**A shared disk's stalls moved leaders,** three in one stall of that run. The leader had reached its eighth stall of 64 while a follower had fewer, and so
counted as fast. A successor must now also have stalled a quarter as often. One of an earlier release reports no count, and is eligible as before.

## What did not help

| CPU a sale, ms: loops; compilers | 0 to 30 s | 30 to 60 s | 90 to 120 s | 150 to 180 s | p50 at the end, ms |
|---|---|---|---|---|---|
| C1 only | 7.8; 1.9 | 3.9; 0.4 | 3.6; 0.2 | 3.6; 0.03 | 3.1 |
| With C2 | 4.9; 13.2 | 2.6; 4.5 | 2.1; 1.2 | 2.1; 1.0 | 2.0 |
| With C2 after 2,500 calls, and more inlining in C1 | 6.3; 10.5 | 3.3; 4.9 | 2.3; 1.9 | 2.2; 0.8 | 2.1 |

- **C1 does not win once warm:** C2's loops take 42% less, and it draws level with its compiler after about 100 s. But its first minute needs 5 and then 1.7
  more cores on a host of 34 nodes, and a heal makes it compile again. The promise concerns the heal, so the default stays.
- **The serial collector** has smaller barriers, but its loops took the same CPU as G1's.
- **Netty's pooled allocator, no recycler, and still more inlining** each stayed within 3% of the default. The last took five times the compilation.
- **Not built: followers that apply in batches.** It would save about 4%, and let their state lag.
- **Not built: appends to one follower, with a hedge to the other.** It would save a quarter by arithmetic, but a commit would lose the faster of two
  round trips, and those set the full chain's tail.

## What stands in the way

Twelve of the remaining context switches are in the three fsyncs and their wake-ups, on a file system that writes the inode each time. A bare round
trip between the full chain's VMs has a p99 of 20 ms, and a sale needs one or two. None of these changes removes that.
