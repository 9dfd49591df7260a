# Slow nodes

## Problem

Only silence counted as a failure. A leader with a slow or lossy link, or one paused for 100 of every 120 ms, kept sending
heartbeats, and led for as long as the fault lasted. A gateway with a hung disk kept answering reports, so its stores'
history reached no other hub. A shard's leader timeout of 1 s equalled a borrow's whole timeout.

## Options

Only the chosen options were built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Who is slow? | Each follower probes both peers at the same instants, so its own delays cancel. A store compares gateways in the same way. | A limit on the commit time: the leader cannot tell its delay from its followers', and a busy machine exceeds any limit. |
| When to measure? | After a slow round trip or a late heartbeat, with a backoff. A round costs 324 messages and no fsync. | Always: detecting 3% loss in 2 s needs about 100 probes a second, in each of 5,400 processes. |
| A leader that cannot receive | Followers watch the record number that the leader already repeats in every message, so an old leader is covered too. | The leader steps down early: it would also do so when both followers have slow disks. |
| Returning leadership | A demoted node says so in its messages until its peers measure it as healthy. | A timer: spreading would return to a node that is still faulty. |
| A gateway that cannot archive | The store watches for new fetches and confirmations, which covers any cause. | The gateway reports its own disk. |

## Results

`escrow bench failover --simulated --items 2000 --accounts 40000 --seed 1`: virtual time, six stores, 200 sales/s, one
round of 10 s for each fault. Both sides hedge borrows. "After" also spreads the shards' leaders, and lacks the last three
fixes below. A store's row has about 300 sales, and a hub's only about 30 borrows. Times are in ms.

| Fault | Measure | Before | After | By |
|---|---|---|---|---|
| `stalls` | p99 from 2 s | 101 | 3.3 | Demotion |
| `delay` | p99 from 2 s | 94 | 2.9 | Demotion |
| `packet_loss` | p99 from 2 s | 188 | 3.8 | Demotion, or an election |
| `inbound_cut` | Longest sale; lost leases | 2,888; 1 | 201; 0 | Response tracking |
| `shard_inbound_cut` | Longest borrow; false refusals; lost leases | 1,001; 5; 6 | 534; 0; 0 | Response tracking |
| `shard_stalls` | Longest borrow; false refusals | 1,001; 1 | 236; 0 | Timeout of 300 ms |
| `shard_disk_hang` | The same | 1,001; 1 | 315; 0 | Timeout of 300 ms |
| `hub_delay` | p99 from 2 s | 109 | 48 | Demotion of leaders and gateways |
| `follower_stalls` | Longest borrow | 248 | 247 | Hedging already covered it |

With the hedging of a full window, and at 1,000 sales/s (`--rate 1000 --fault-s 5 --accounts 150000 --seed 2`, about 150 borrows
for each of nine hub faults), no sale was falsely refused and no lease lost. The longest borrow missed 600 ms twice: 646 for
`shard_inbound_cut` and 627 for `hub_pause`. At 200 sales/s, `shard_pause` gave 635 and `shard_inbound_cut` 649. An election
takes up to 450 ms, and a borrow then waits up to 150 ms for its next hedge.

From the fault to a new store leader, over ten simulated seeds: delay 1.2 s, pauses 1.1 s, loss 0.4 to 2.2 s, no reception 0.18 s,
a hung background fsync 1.0 s.

Two runs of nine real nodes, three minutes each at a load average above 100 on 32 cores, had no election and no change of gateway
without a fault. The costs: an idle shard sends four times the heartbeats, and a pause of 300 ms of its leader alone now causes an
election. A long command does not, because the followers apply it too, and extend their timeout.

With all the fixes below, `stalls` on six real nodes of a busy machine moved the leader in each of three rounds, and the longest
wait was 237 ms. The worst round's p99 from 2 s was 109 ms, against 46 without a fault, which misses the goal of 1.5 times.

## Wrong guesses

- **Each measurement can stand alone.** With a random node always paused for 100 to 300 ms, the leader lost its leadership. The
  followers' incidents now raise the threshold, with a half-life of a minute.
- **That threshold needs no bound, and one backoff is enough.** On the busy machine, one of the two real runs kept a store leader
  through all 8 s of its pauses. A simulated test with noisy links did the same. The threshold is now bounded, sustained delays have their
  own backoff, and the reference's incidents do not count beside a leader that is mostly late. That test now needs under 8 s, not 2.
- **Hedging urgent reports is enough.** In a real `hub_cut`, a borrow timed out and ended a lease, 1.8 s after the election. Four routine
  reports lost at the gateway close the window, so the borrow is never sent. Hedging those too gave 518 ms for 1,026.
- **A handover helps the tills.** The Java client stayed with the node that answered last, which now forwarded, and the
  benchmark's tills asked for the leader only every 2 s. Forwarded answers now carry `Forwarded-To`.

## On separate machines

[Performance](earlier-figures.md#failover) has the figures. The simulator's links had hidden most of these:

| Finding | Change | Gain |
|---|---|---|
| The 649 ms were not a slow election. Hedges alternate between the other two hubs, of which one had failed. | A gateway resends its hedges to a new leader. Hedging every 75 ms through both hubs (not built) would triple the copies at an overloaded shard. | Simulated, 16 rounds: at most 576 ms |
| Without an uplink, a leader's borrows timed out until the handover, after 2.1 s. | A follower relays the hedge. The handover comes after 1.6 s. | From 1,002 ms and a false refusal (simulated) to 255 ms (real) |
| That relay alone made it worse: 18 false refusals in eight rounds. Its answers kept the lease, but the grant went to the leader. | The shard also sends the grant through that follower. | Included above |
| A leader that receives nothing soon stops sending, because TCP's window fills. The followers then began a whole new timeout: 449 ms. | The silence continues the wait for an acknowledgement. | Simulated only: a leader within 260 ms |
| A throttled disk alternates between fast fsyncs and stalls, so the shortest of eight showed nothing. The p99 stayed at 92 ms. | Eight stalls among the last 64 count too. | A real handover after about 1 s; its p99 was not measured |
| A borrow waited for a new leader's TLS handshake. | Followers connect to the gateway in advance: two more idle connections a store. | Not measured; three round trips |

**3% loss is still missed.** A lost probe is retransmitted after the next one, 10 ms later, which is barely above the margin and the
VMs' noise, so the demotion took 7 s. The 213 ms that tills see meanwhile is TCP's timeout, probably for a lost HTTP response. The next
step would be the kernel's retransmission counters, which need no probes.

**A borrow behind 60 ms of delay** pays it three times: to the hub, to a follower and to the till. That is 235 ms before any handover.

Three more runs on those machines gave no figures, because the benchmark's import overran its schedule. It now skips a late round.
