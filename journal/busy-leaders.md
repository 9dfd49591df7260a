# Busy leaders

## Problem

In a storm on twelve machines, shard leaders handed over as "slower than their followers" while all three nodes were merely busy.
The [comparison](slow-nodes.md) assumed that load delays all nodes alike. But a leader computes and allocates more than a follower,
so its successor inherits the delays and is replaced in turn. A task above 300 ms at the leader alone also caused an election.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Which delays are the leader's own work? | Those no longer than its longest busy period, from samples of CPU time. A paused process uses none. Followers return raw delays, so the margin is applied after the round. | Subtracting the mean utilization (not built): at a store, it is as large as the share of probes that 3% loss delays. |
| Whose CPU time? | Both event loops', and the whole process's while a loop stalls. | The loops' alone: see below. That variant was not kept; it is `BusyPeriodMeter` without `processCpuMs`. |
| Heartbeats behind a long task | A hub's network thread postpones the followers' timeout while the ledger's loop uses CPU time, for at most 1.5 s. | A longer timeout (not built): every real failover would miss a borrow's 600 ms. |
| A cold successor | It is not measured for 15 s, or 3 s at a store. | |

## Results

`bench hub --stores 300 --shards 2 --items 100000 --accounts 1000000`, with six hub nodes and the driver on one saturated 8-core VM,
through the imports and the peak. The runs were stopped before their storms had ended, so this is little evidence.

| | Runs | Demotions | Other elections after the start |
|---|---|---|---|
| Before | 1 | 1 | 2 |
| The loops' CPU time alone, stopped during the stock import | 1 | 2, within 3 s | 0 |
| **All changes** | 2 | 0, in 167 rounds of probes | 1, after a collection of 891 ms |

The costs: a leader whose loop is busy half of the time is never demoted for its link, and a faulty node that wins an election leads
for 15 s longer. A pause of the whole process above 300 ms still causes an election. On 2-core VMs, store leaders were demoted
three times without a known fault, in about four store-hours.

## Wrong guesses

- **A busy loop has a core.** On a saturated machine it waits behind its own process's collector and compiler.
- **A store's elections in an import come from its load.** Each first import caused up to three elections a store, also at idle
  stores, and each node failed exactly once. The second guess was TLS in cold code. A log of class loading showed zstd generating its
  method handles at its first call, for 180 ms or more on the event loop. A node now makes that call on another thread at its start.
