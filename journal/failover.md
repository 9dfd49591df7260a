# Failover

## Problem

A store's longest gap may be 300 ms, which needs a timeout near 200 ms. But on two cores with 15 cold JVMs, healthy nodes stall
for longer than that, and 5,400 processes cannot afford frequent timers. MicroRaft counts heartbeats in whole seconds.

## Options

Scaling MicroRaft's clock was the plan, and was not built. One setting would then serve both the follower's timeout and the leader's
check of its quorum, every node would poll at the heartbeat rate, and both followers would campaign at the same instant.
Instead MicroRaft keeps its slow timers, and `FailureDetector` starts the pre-vote and skips the clock ahead.

| Timeout | Elections in 76 s, when a random node is always being paused for 100 to 300 ms (simulated) |
|---|---|
| Fixed, 200 ms | 65 |
| **Heartbeat interval + 3 × the largest recent delay, which halves every 3 s; 200 ms to 1 s** | **0** |

From the fault to a leader that accepts commands, over 20 simulated seeds with instant disks: 3 to 4 ms after a kill, through the
closed connection, and 167 to 202 ms after a pause. The follower after the leader in replica order campaigns first, so votes do not split.

## Wrong guesses

- **Each node judges by its own timeout.** A node that has just started has a long one, and refused the other's pre-vote. In
  `bench failover`, pauses gave gaps of 506, 277 and 222 ms, the first one 3 s after a follower's restart. Now a follower
  supports a campaign after 150 ms of silence, and campaigns itself if the other's log is shorter. The timeout at start fell
  from 675 to 375 ms. Five later rounds, at load average 90, gave 415, 228, 292, 238 and 231 ms after a pause,
  and 79 to 135 ms after a kill. The first still misses 300 ms: it again came about 3 s after a restart, while timeouts were raised.
- **A long timeout at start is what keeps a cold cluster stable.** Chains of 15 JVMs, pinned to two cores of a machine at load
  average 110, sold for 10 s with these extra store elections in three runs: fixed timeout 2, 2, 2; initial timeout 200 ms 0, 1, 1;
  375 ms 1, 2, 5; 675 ms 2, 2, 4. Stalls there exceeded every timeout, so this shows no difference. No run lost or repeated a sale.
- **A fixed election timeout.** With 500 ms fsyncs, candidates time out before any vote is durable. The timeout now doubles.
- **Comparing the shortest recent fsyncs.** With three slow disks, the leader handed over to a follower that had not yet
  measured its own. The leader's shortest is now compared with the follower's longest.

## The cost of a shard's 300 ms timeout

A shard's minimum leader timeout fell from 1 s to 300 ms, so that an election ends within a borrow's timeout
([slow-nodes.md](slow-nodes.md) has the gains). That is a loss of tolerance: a leader used to survive a pause of 750 ms, and
`FailoverTest.keepsAShardLeaderThroughLongCommandsAndWideAreaDelays` now pauses it for only 240 ms. A longer pause of the
leader alone, such as a full collection, can now cause an election. The test still runs commands that take up to 750 ms on all
three nodes, and those cause none.

## A cold leader

In `bench failover` a covered sale sometimes waited 1.0 to 1.5 s, although no gap exceeded 350 ms. The first suspect was a lost
forwarded request. It is a backlog: the new leader has never run the leader's code, and on four shared cores it cannot serve
1,000 sales a second until that is compiled. At 200 a second the longest wait was 282 ms after a kill and 358 ms after a pause,
and on 32 idle cores 256 to 567 ms at 1,000. Method profiles in the AOT cache did not prevent it (1.4 and 1.5 s).

A new leader also took 110 to 260 ms to connect to its hub, verifying the certificate in cold code on its event loop. That now runs on
another thread. On four cores its gain was within the noise: median gaps of 152 and 257 ms after a kill and a pause, against 140 and 283.

A shorter timeout would add margin after a pause. It was not tried, because 200 ms leaves an idle leader only 125 ms for a full collection.
