# The heal on shared cores

On the [full chain](where-the-time-goes.md), sales at recovering stores had a p99 of 246 ms in the worst 5 s, against the promised 50. The suspects of
[reconnection.md](reconnection.md) were long tasks on the event loop. **That guess was wrong.** No iteration of a loop took more than 26 ms of CPU. The loops waited for a core.

## Method

Ten cut-off stores, with 30 nodes without C2 and the generator on 7 cores of a shared AMD EPYC VM, and 8 shards on 3 more. 400,000 items, 720,000 operations a
store, and 6 million allowance changes in the cut. Each run starts from a copy of the same data, and heals all stores 45 s after their start. The scheduler's
tracepoints (`perf record -e sched:sched_switch,sched:sched_wakeup`) were joined with each sale's interval, and async-profiler sampled nine nodes.
A calm sale takes the loops 4.7 ms there, and 4.4 on the full chain. Other work on the VM changes those times by a fifth, and **each row is one run.**

| Slowest 2% of covered sales at e865f7ae, mean ms | Leader: run queue | Its tasks | Safepoint | Followers | Generator |
|---|---|---|---|---|---|
| Seconds 0 to 5 | 56 | 14 | 4 | 2 | 3 |
| Seconds 5 to 35 | 13 | 8 | 2 | 3 | 1 |

The nodes took 3.0 cores before the heal, and 6.1 in its first four seconds. Earlier local storms had missed the largest cause, because ten stores change few allowances.

## Changes

| Version | Covered p99 in each of seconds 1 to 4, ms | The nodes' cores in those | Covered p99 in the worst 5 s |
|---|---|---|---|
| e865f7ae | 78, 75, 75, 27 | 6.0, 6.1, 6.2, 4.6 | 75 |
| The allowance table is fetched at a limited rate, and written in batches | 43, 12, 20, 25 | 4.4, 3.5, 4.2, 4.3 | 103, from the first half second |
| The next four rows of the list below too, on a quieter machine | 9, 8, 12, 12 | 3.4, 3.0, 3.9, 3.7 | 40 |
| With the shorter warm-up and the hubs' faster merge too, at a load average of 68 | 24, 9, 15, 11 | 3.2, 2.7, 3.5, 3.1 | 68, from the first half second |

| Cause | Its cost | Change | Test |
|---|---|---|---|
| All three nodes fetch the allowance table at the link's rate, in messages of 32 KB, with a hand-off between threads for each part and shard, and a write for each page | 220 ms of the loops' CPU a MB, or 2 cores | At most 640 KB/s until the store is `connected`. One message to a follower, and one background task that parses and writes all shards' pages. | `AllowanceReplicaTest` |
| After a delay of all nodes, every store [measures its leader](slow-nodes.md). That delays all nodes. | 2.4 cores for 400 ms a round. At 5 nodes a core, the host stayed saturated for 10 s. | A measurement in which the followers were late is followed by a pause of 1.5 to 4.5 s. | `SlowLeaderTest.aSaturationOfAllHostsStartsFewRounds` |
| The last history block is encoded at the end of the upload | 325 ms a leader, and up to 1 core for 4 s | After the first full block, a short one is prepared every 4,096 events. The next full one replaces them. | `ArchiveReplicationTest.encodesOnlyTheLastMinutesOfACutAtTheHeal` |
| Each shard's first reply and report read an old event's hash from the disk. A retained page copies 32,000 hashes of conflicts. | 10 ms and 7 ms of a leader's loop | The hash is cached, and a page needs no conflicts. | `EventLogTest.anOldRecordsHashIsReadFromTheDiskOnce`; none for the copy |
| Every node verifies three hubs' certificates at once | 90 runnable threads for 100 ms | One thread a node. Its gain was not measured alone. | None |
| Two thirds of those handshakes are the followers' | 0.3 s of CPU a host | In a long cut, a follower checks one gateway at a time. | `UplinkTest.aFollowerTriesOneGatewayAtATimeInALongCut` |

## Redemptions

Once the covered sales were fast, the p99 of all sales was that of redemptions. They are 3% of sales, and each needs a grant from the start of a shard's epoch on. So a
merge that takes two seconds longer than a prefetch's lead breaks the promise by itself, if all stores wait at once. The hubs prefer the backlog of a store at which a sale waits,
but that had two gaps. A prefetch did not count. And an epoch's first report usually has over 1,000 keys, so that nothing may follow it until it is merged: the shard never heard of the borrow.

A recovering store's prefetch now counts, and a probe announces one that cannot be sent (`AdmissionTest`, `BorrowTest`). **The local runs cannot show that gain,** because their 24 hub nodes were
limited by three cores, not by the order of their queues. There, 1 to 2% of the sales still borrowed for 8 s.

## After a rehearsal

On real VMs, 34 of 68 stores reconnected with the first rows' changes. The covered p99 was 395 ms in the first second, on a host that had no leader: all its nodes shook hands with three hubs within
half a second. Then 1.5% of the sales borrowed for 8 s, while the hubs' cores compiled their merge.

| Change | Test | Measured |
|---|---|---|
| After 30 s of silence, a store node dials a hub every 2 to 6 s, and ends the attempt before the kernel repeats its SYN. Every sixth attempt has the full timeout. | `DialScheduleTest`, which covers only the schedule | Not locally: the proxy accepts connections during a cut |
| A store begins its next shard's epoch only once the last is merged. The other sessions stay partitioned, and answer at once. So an eighth of the redemptions wait, or 0.4% of the sales, and a shard's queue is an eighth as long. | `BacklogTailTest.aLongBacklogsEpochsBeginOneMergeAfterAnother` | With cores for the hubs, 0.6% borrowed in the worst 5 s. With three cores for 24 hub nodes it was still 2%: borrows took a second after the merge too. |

| Not built | Why |
|---|---|
| The shard admits epochs | It needs an estimate of its queue's time, and a shard that has just been elected has none |
| A random delay of each store's staging | It must exceed the whole merge, which the store cannot know |
| A delayed check of the hub's certificate | The other pending attempts would connect meanwhile, and each would cost the hub a handshake |

## What it costs

| Cost | Amount |
|---|---|
| A recovering store's allowance table | It is further behind when the store becomes `connected`, by what the link would have carried beyond 640 KB/s. The history has that capacity instead. |
| The end of a cut of over 30 s | Is noticed after about a second, and after up to 6 s if only one hub answers. With a round trip above 900 ms it takes up to half a minute. |
| A backlog of over 4,096 events | The last shard's merge starts seven merges after the first, and each of those can add 4 s. The store is `partitioned` until then. |
| A leader that becomes slow just after a noisy measurement | Is measured up to 4.5 s later |
| A cut of over 18 minutes | Each event is encoded twice, and the hubs compact up to eight short blocks |
| After a long cut, only a follower regains its uplink, and a hub is down | The handover may take one more check, 8 s, for each such hub |

## What failed

**The merges of allowance files** take a host 0.45 cores on average, and 1.2 to 1.4 in the second minute after a heal. That is from the production classes without C2, on one shard of 12 million
accounts with 25,000 changes a second, a cut of 10 minutes, and the storm's segment. None of these was kept:

| Attempt | Cores in the worst minute | Why not |
|---|---|---|
| Most passes merge only files that were never merged | 1.7 | The backlog of segments is such files |
| A heap without interface calls, no streams, and a mask in place of a remainder | 1.2 | 15% less CPU in all, within the noise. The time is in mispredicted branches. |
| Three passes of four merge at most 1 MiB | 1.0 | At the highest rate of changes, those passes would merge nothing |

**Limiting a connected store's allowance table too.** A tester (a model) blocked an account 2 s after a heal with 12.8 MB of changes. The store, cut off again 6 s later, still redeemed it, because a block's
page follows the whole backlog. A connected store now fetches at its link's rate again (`aStoreIsLimitedOnlyByItsLinkOnceItIsNoLongerPaced`).

**The probe on a slow link.** It made the shard resend its directives sooner, so a store sends none above a round trip of 250 ms. With it, or with short blocks in a short cut, `NarrowLinkTest` lost more
leases than it allows. That test is fragile without them too: 4 of 12 simulator seeds lose 9 to 12 leases, because each epoch's 7 KB of directives are resent while they are still queued. See [K9](bug-k9-slow-link.md).

## What stands in the way

- **Cold code.** The compiler takes a host about one core for the first seconds.
- **Redemptions wait for the merge.** [Merging before the epoch begins](redemptions-in-a-storm.md) would end that.
- **The upload** wakes a leader about twice for each 16 KiB, whose size the hub chooses.
