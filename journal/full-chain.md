# Running the full chain

The first run had 5,400 store processes and 24 hub processes on 189 VMs of 8 cores. docs/performance.md has the current figures.

## Sizing

A rehearsal with 144 stores at 72 processes a machine collapsed at the peak rate: 91% CPU, p99 44 s. At half the rate
it took 6.7 ms of event-loop CPU a sale, twice what one store takes alone, because each wake-up starts with cold caches.
The full run used 30 processes a machine, and those were 40% busy at the median.

## The storm that never ended

The first storm had 79 million sales. After the heal, 9 of 300 stores merged, and then no hub answered for minutes.
Every shard's event loop was at 100%, with elections every few seconds.

The suspects were memory and the size of the reports. Thread dumps showed neither: nearly all were in the scan of
watched keys that a mode change makes. The design assumed that set to be small, and it is for items. But every roaming
redemption overdraws an account whose home store holds the whole balance, so a storm watches accounts by the tens of
thousands (estimated from the traffic; the hubs could not answer a query). Each scan stalled the shard, the stalls
expired over 1,000 healthy sessions a shard, and each expiry, reclaim and reconnection scanned again. The overload
sustained itself.

The ledger's own storm measurement had missed it, because its reports had no overdrafts. The simulation had missed it,
because computation there takes no virtual time.

Two changes went in together, so their separate gains are unknown:

- Watched accounts are indexed by store.
- A small report that merges staged parts is admitted at the cost of those parts. Before, 300 of them could share one
  Raft entry.

Restarted on that build in the middle of the stalled storm, the hubs finished it within 10 s of electing leaders. A second storm, of
42 million sales, merged in 17 s. The audit of both passed.

## Why not 216 million

The backlog goes through the till API. Ten stores and their generator on one 8-core VM took about 8,000 sales a second
together, so the full backlog would have idled the other 159 machines for over 20 minutes. Sending every request to the
local node, to spare the network, did not help: the profile was flat, and most methods were not yet optimized. The
[offline generator](storm-backlog.md) has since removed this limit.

## Bottlenecks after the first run

- For about 6 s of the second storm, up to 1,185 stores were not connected, 900 more than the storm's own. It began when
  a shard leader was killed while the others were saturated; the 3 s lease has no slack for both. Their borrows timed
  out, which refused 0.15% of the connected stores' sales in the window.
- After a cut, every item that a store sold is refilled at once: 11 million grants in the second storm. A waiting
  sale's grant queues behind them.
- The recovering stores' p99 was 800 ms. They had just run out of slices, shared their machines with 29 other
  processes building reports, and one machine in 30 was killed. Which of these matters most was not measured.

## The second run

After the work on [the merge](storm-merge.md) and on [the heal](reconnection.md), at commit 3600081. Only 150 VMs were
available, so each had 38 store processes in place of 30.

| | First run | Second run |
|---|---|---|
| Peak p50, p99, p99.9, ms | 7.4, 23.1, 42.7 | 5.5, 21.2, 55.4 |
| Import, s | 80 | About 280 |
| Storm, million operations | 42 | 222 |
| Balances, history, s | 17, 35 | 24, 36 |
| p99 at the recovering stores, ms | 799 | 73 |
| Other stores that lost their lease | 900 | 622 |

- The recovering stores' tail is the four seconds after the heal, with a p99 of 311, 389, 244 and 122 ms. The generators on
  those VMs sent ten times later than before, so the VMs had no idle core. From the eighth second on it was mostly below 40 ms.
- Real stores merged slower than the emulated ones had, 24 s against 15. This run had four times the items, the history to
  ingest on the same VMs, and a killed leader.
- During the import many sessions expired with a directive unanswered for 5 s, and started the catalogue again. Whether
  the denser VMs or the smaller window caused that was not isolated.

## Commits of the published 0.1.0 figures

| Figures in docs/performance.md | Commit |
|---|---|
| The full chain: peak, flap, the flash sale with a cut, and both storms | `3600081` |
| The full chain's flash sale with nothing cut | `a8ff8c7` |
| The storm of 338 stores; scaling at 18 and 180 stores | `5b90364`, which never ran on the full chain |
| Storm time over 2, 4 and 8 shards | Before `5b90364` |
| Headroom: the three-day cut; the other two rows | `0e6d46e`; `e83baf1` |
| A store leader's failover; a follower's restart | `f05c6f3`; `9b45fbd` |
