# Gateways, and what a lease waits for

## The problem

At peak, sockets and TLS took more of a shard's event loop than its ledger. Every store reports to every shard, and a gateway
sent a message for nearly every report and every reply. In a storm, stores that had never been cut off lost their leases.

All real-process figures below are single runs on a shared machine with 32 cores and a load average of 60 to 240. Only CPU time and
counts mean much there.

## Sockets on their own thread

| Option | Outcome |
|---|---|
| Move only the stores' connections, after their handshake has named the peer | Not built. It needs a hand-over of a live TLS channel, and the gateway would still reach other shards through the ledger's loop. |
| Move all peer connections and the gateway to a second loop | Chosen. Raft pays two thread hand-offs on a 25 ms round trip. Store nodes keep one loop. |

The hand-off loses TCP's backpressure, so each sender has a bounded share of the queue, and regular messages overtake bulk ones.

Three builds ran at the same time, each with `bench hub --stores 900 --shards 4 --rate 2000 --items 500 --accounts 20000 --stock
plentiful --storms 0`. The figures are cores, summed over the 12 nodes.

| Build | Ledger loops | Network loops |
|---|---|---|
| One loop | 1.71 | |
| Two loops | 0.93 | 0.95 |
| Two loops and batching | 0.95 | 0.91 |

The second loop takes 46% of the work off the ledger's, and costs 10% more CPU in total.

## Batching

Messages in one second of virtual time, with 1,800 simulated stores that sell one item, and 8 shards:

| | Without | With |
|---|---|---|
| Gateways to shard leaders | 20,670 | 5,700 |
| Shard leaders to gateways | 4,332 | 4,389 |
| Gateways to stores | 20,420 | 3,635 |

Routine batches are bounded by gateways × shards × 50 a second, whatever the number of stores. The price is up to 70 ms on a routine
answer, of a lease of 3 s. **The first table shows no gain in CPU beyond the noise.** There, a gateway had 75 stores, and a thread
that waits for a core batches by itself: run one after another, the batching build even used a third more, at a time when the machine
was less busy. The gain has yet to be measured on idle machines.

## One lease a store

Not built. By this estimate, it would not help: at peak a store sells about 170 lines in a report interval, so it has sums for
every shard each time, and the reports that renew its leases would be sent anyway. At 18,000 stores a shard gets 36,000 reports a
second. A leader's loop used 0.02 to 0.03 cores more than a follower's for 1,800 a second, which extrapolates to 0.4 to 0.6 cores,
on top of the merge of 75,000 sales a second. So the ledger loop's cost still has a term in stores × shards, and 18,000 stores are near the
limit of one core. The next steps would be one log command for a whole batch, or a longer report interval.

## The order of bulk work

A report of more than 1,000 keys is bulk work. A connected store sends one after a delivery, or after an election has delayed its
reports. It waited in three places, and the store's later renewals waited behind it:

1. Between hubs, in the lane of history and snapshots. Complete reports now take the regular lane.
2. At the leader, behind every backlog of a storm. It now goes first, and backlogs with a waiting sale go next.
3. Behind imports, which could also fill the queue. They now have their own.

Answering a probe ahead of the waiting report was rejected: its cursor tells the store that the report is lost, so the store would
send it again just when the shard is busiest. A renewal still waits for the bulk commands that are already in the log.

With `bench hub --stores 300 --shards 1 --load-divisor 8`, connected stores lost 364 leases during the imports and 18 in the storm before these
changes, and none after them. That is no clean comparison: failover and the merge became faster in between, and the machine's load differed.

## The fixed cost of a storm

`StormFailoverTest` heals one store with a staged backlog, in virtual time, and kills leaders when its first part is sent. The heal
itself is noticed at the next probe, within about 0.5 s.

| Killed | From the first part until connected |
|---|---|
| Nothing, or the store's leader | 0.17 s |
| The shard's leader, or both | 0.66 s; 1.05 s before the shards' faster failover |

So timers explain about 1 s of the 13 s that 16 real stores once needed on 2 shards. The rest was not traced. The suspect is a
backlog's many parts, each of which waited for the previous one's answer.

## The benchmark

Emulated stores get their certificates from the driver, because a local cluster of 1,800 stores would need 27,000 ports. One shard of
eight gets an eighth of the sales, items and accounts, rather than an eighth of each basket, so its history can be audited.

Two versions gave wrong figures with no error. One ignored the slices in catalogue pages, and sold nothing. The next skipped the sales
of a late timer, and offered half the load on a busy machine. A run without a sale now fails, and every run reports its driver's lag.

## A full shard's storm did not finish

`bench hub --stores 1800 --shards 1 --load-divisor 8` ran once, before the archive had its own loop. Eight minutes after the heal, with
the killed leader still down, all 1,800 stores were connected and the shard had expired only the 300 that were cut off. But about 200 of the 300
backlogs were not archived at the new leader's hub, and other stores' history lagged too. The gateway that had taken over the dead
node's stores had sent 134 GB, against 5.5 GB at the other.

The cause is not confirmed. The suspect is the allowance table, of which 300 stores already fetch 135 MB in a storm of 7 s, against 6 MB in 15
calm seconds. A store that falls behind its gateway's merged segments needs the full segment again, which may keep it behind. That traffic
would raise round trips, and `FetchWindow` then shrinks the transfer of history to its minimum. The run is harsher than a real chain: that
gateway had 1,200 stores instead of 150, all links shared one proxy, and an emulated store asks for more pages even after a
response that did not advance its cursor.

### On twelve machines

`bench hub --stores 1800 --drivers 6` with 8 shards confirmed the suspect. One run each:

| | Allowances fetched, per 300 stores | Balances, s | History, s |
|---|---|---|---|
| No limit (3601216) | 3.6 to 28 GB | 27 to 46 at three drivers | 24, 29 and 161; three drivers were stopped after about 170 |
| 1 Gbit/s a hub, and an emulated store that asks again only after progress | 1.0 to 2.1 GB | 39 to 43 | 19 to 25 |

The two changes went in together. Realistic balances are mostly below the cap, so nearly every sale of a storm changes an allowance. How long
the stores then need to catch up was not measured.

The balances took three times the 15 s of the first release, which had plentiful stock, a quarter of the items, no history, and nine hub VMs in place of six. The
ledger alone needs under 3 s of CPU for the merge, so the time is elsewhere. The logs and one profile point to these:

- Recoveries lapsed 7,007 times, three times for each recovering session. Each fence cancels the session's directives, and repeats their work.
- Whole hub processes stalled for over a second, at peak too. Collections are the suspect; no GC log was on.
- Leaders handed over because they were "slower than their followers" while all three nodes were merely busy, twice within 2 s of taking over.
- Rebalancing passes were 43% of a follower's ledger loop at peak.
