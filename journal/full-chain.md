# Running the full chain

The first run had 5,400 store processes and 24 hub processes on 189 VMs of 8 cores. docs/performance.md has the current figures, and
[earlier figures](earlier-figures.md) the rest.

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

## Sixty stores with realistic shelves

A rehearsal of version 0.2.0 at the full chain's density found four faults before it gave a figure.

- **Restocking timed out on idle machines.** A page of a store's stock asked the ledger to scan only as many items as the page still
  lacked. A store carries a tenth of the catalogue, so a page ended with hundreds of linearizable queries. A query now scans 16,384 items.
  Start-up and one store's records took 36 s before, and 6 to 10 s after. Sixty stores now restock in 25 s; that runs 32 stores at a time.
- **Nice values had no effect between nodes.** Each node is a session, and so a Linux autogroup. Compilers and warm-ups held a VM at 100% for
  over two minutes, and its generator took 48 s to start. Later runs had autogroups off, and the last ones a warm-up that yields. Their separate gains are unknown.
  With autogroups on, the first import of products also caused elections and lost leases.
- **The report passed without that generator's 12 stores.** That is now an error.
- **The report lacked the goals' own measures:** the worst 5 s, borrow times and lost leases.

Three storms followed, with 720,000 operations a store, two killed leaders and clean audits. No other store lost a lease.

| Cut-off stores | Nodes and cores of a VM | Warm-up, s | Balances, history, s | Recovering p99: before the heal, and in the worst 5 s |
|---|---|---|---|---|
| 37 of 60, at `c5a763a44` | 36 on 8 | 90 | 9.2, 28.8 | 54 s, 47 s |
| One of those 37 | 1 on 2 | 90 | | 12 ms, 22 ms |
| 18 of 50, at `3c035d579` | 18 on 8 | 210 | 3.4, 14.0 | 29 ms, 59 ms |
| 9 of 50, at `3c035d579` | 9 on 2 | 240 | 2.8, 17.0 | 56 ms, 725 ms |

The first measured the benchmark more than the heal. Writing a backlog restarts the nodes, which then do six hours of preparation at once,
in new JVMs. Their VMs had no idle time for four minutes. Just before the heal, a profiled VM spent 2.7 cores in event loops, 2.2 in compilers and
0.6 in warm-ups. One of three generators fell 48 s behind; the other two had a p99 of 189 and 287 ms. The guess that 90 s would suffice came from version 0.1.0.

**The 50 ms in every 5 s is still missed on shared VMs.** In the third row, one of the three VMs lost 2.5 cores to its host. Two causes remain:

- In the first second, low-priority threads took 3 to 4 cores of a VM, and covered sales had a p99 of 68 ms. In the first storm's profile of the heal,
  those threads were the compilers (1.4 cores) and merges of allowance segments (0.4). Summing the backlog took 0.1.
- 18 sales borrowed in the first three seconds, while their backlogs were merging, and waited up to 1 s. They are 0.6% of those 5 s, which leaves
  only 0.4% for all other slow sales.

In the last row, the two-core VMs still had no idle time at the heal, and threads of normal priority then took 0.9 cores of each.
Nothing here was changed. Candidates are to defer segment merges during recovery, and to run the reconnection's code in the warm-up.

`peak` and `import` ran on a build between those two commits. The second `peak` ran on processes that were ten minutes old, with idle
compilers and 3 to 5 idle cores a VM, and was no faster than the first. So compilation does not explain its p99 of 23 ms. About 0.6% of its
sales borrow, which makes the p99 the covered sales' p99.6; their own p99 was 14 to 24 ms by VM. The calm phase of `import` had 12.9 ms, with 0.09% borrows
and its generator on a VM of its own.

## Commits of the published 0.1.0 figures

| Figures | Commit |
|---|---|
| The full chain: peak, flap, the flash sale with a cut, and both storms | `3600081` |
| The full chain's flash sale with nothing cut | `a8ff8c7` |
| The storm of 338 stores; scaling at 18 and 180 stores | `5b90364`, which never ran on the full chain |
| Storm time over 2, 4 and 8 shards | Before `5b90364` |
| Headroom: the three-day cut; the other two rows | `0e6d46e`; `e83baf1` |
| A store leader's failover; a follower's restart | `f05c6f3`; `9b45fbd` |

## Version 0.4.0

**The question.** Do 1,800 real three-node stores, with realistic shelves and the backup on, hold 60,000 sales/s, and keep every 5 s under
50 ms while 300 reconnect? One machine carries about 12 stores at that rate, so only many can answer. Two runs are planned:

1. 68 stores on 11 machines, at the full chain's density. Where does a sale's time go at that density, and which step would not fit into
   40 minutes at full size?
2. The full chain, once. One load covers the storm, a calm peak, flapping links and a hub's power loss, because restocking between them would take
   longer than all four.

The first run's stock import would have taken 16 minutes at full size, and its hubs were nearly idle. So a run with emulated stores precedes the full
chain. Its question: do eight shards with an S3 backup take the full import and storm in the time and on the disks that the full chain has, and do
they carry 6,000 stores?

**The answer is no.** The chain holds 60,000 sales/s with every answer right, but the recovering stores' worst 5 s have a p99 of 246 ms.
[Earlier figures](earlier-figures.md#the-full-chain-in-040) has them, and [where the time goes](where-the-time-goes.md) the causes.

### The rehearsal

68 stores on commit dd60e90a, at 34 nodes on 8 cores; 34 reconnected. The audit was clean.

| | Rehearsal | Full chain, commit 86757408 |
|---|---|---|
| Recovering stores' p99 in the worst 5 s, ms | 485 | 246 |
| Their hosts in the storm: busy cores; event loops waiting for one | 7.0; 6.0 | 4.1; 1.8 |
| Of that: compilers; background threads | 2.5; 1.1 | 0.2; 0.4 |
| Cores that the median other host lost to its own host | 1.8 | 0.3 |

It led to [nodes without the optimizing compiler](dense-hosts.md), to [later merges of allowance files](reconnection.md), and to more stock batches in
flight. The two columns differ in size and in their VMs too, so they do not give those changes' gains.

### Mistakes

- The rehearsal's script did not create the bucket, and the emulated run's did not give the drivers their certificates. Each cost a few minutes.
- The flash sale with a cut was given a start time that had passed when the item was launched. The machines were released before that error was read.
- The peak was measured from 90 s after the heal, in the belief that the chain was calm by then. The stores were merging their allowance files with
  1.8 cores a host, and the hubs were indexing the storm. The p99 was 35 to 38 ms in every other phase without a storm too.
- The full chain ran before the last fixes of the release, which concern settlement, restores, moves and availability.

## Version 0.5.0

**The question.** After the work on the heal, the leases and the calm sale, does every 5 s of the full chain's storm have a p99 under 50 ms, with no
lease lost by an uncut store? One machine cannot answer it: its nodes share one disk and have no network, and the leases were lost only at full size. Two
runs are planned, with the layout and density of version 0.4.0's:

1. 68 stores on 11 machines. Do the gains on one machine hold with real networks and stolen cores, and what is the largest cause that remains?
2. The full chain, once: the storm with two leaders killed, a calm peak, flapping links, a hub's power loss, and the flash sale.

Beside the sales, the three machines of each store time a bare commit. That shows which part of the tail no program on them could avoid.

The 185 machines of the second run were not available. It is replaced by one of 107 machines: the whole storm of 306 stores and all eight shards, but only 612
other stores. Its hubs then serve 6,000 emulated stores, to ask whether those still lose their leases.

**The answer is no, narrowly, and only at half the size.** The recovering stores' worst 5 s fell to 62 ms, and no other store lost a lease.
[Performance](../docs/performance.md#a-storm-on-107-machines) has the figures, and [where the time goes](where-the-time-goes.md) the causes.

| One run each, on different VMs | First rehearsal, 28c2764b | Second rehearsal | 918 stores, b28dd99c |
|---|---|---|---|
| Recovering stores' p99: before the heal; in the storm's worst 5 s, ms | 15; 362 | 15; 47 | 29; 62 |
| Their sales that borrowed in the merge | 0.34%, and 1.5% in the worst seconds | 0.14% | 0.09% |
| The other stores' worst 5 s, ms | 205, on a VM that lost 4.4 cores | 9 | 24 |
| Balances; history, s | 17; 23 | 14; 18 | 21; 34 |
| Leaders on the three cut-off VMs, at the end | 30, 0, 4 | 18, 0, 16 | |

The first rehearsal showed three causes that one machine had hidden: [uneven leaders](leader-placement.md), all handshakes within half a second, and redemptions that waited a second for
the merge. The second had [their fixes](heal-on-shared-cores.md) together, so their separate gains are unknown. No local run passed three times out of three before it.

### Mistakes and leads

- The first rehearsal did not sync the hubs' configuration, which the power loss then destroyed. Its generators could not check their histories; a later audit was clean.
- The slowest VM finished its backlogs 133 s after the fastest, and sales began 30 s later. For their first 70 s, the cut-off stores' p99 was 2 to 14 s. That is before the measured window, and was not traced.
- A node that has just handed over logs "lost the lease" when an earlier borrow times out. All 26 such lines of uncut stores were from followers, and no epoch changed. The line is wrong, and is not fixed.
- The stock import of 918 stores took 158 s, where 0.4.0 took 171 for 1,800. It was not traced.
- The stores' data, and that of hubs 1 and 2, was on the VMs' root disks. Which disk the run of 0.4.0 used is not recorded, and its VMs were busier, so the calm p99s do not compare.

### 6,000 emulated stores

Eight shards [still do not carry them](../docs/performance.md#hubs-under-emulated-stores). Against 0.4.0's run on other VMs, 3,745 leases were lost instead of about 12,000, but the import took 737 s instead
of 504, and the borrows' median 1,040 ms instead of 570. At the end of the peak, ledger loops stalled repeatedly for 2 to 3.5 s, with 1 to 2 s of their own CPU time, so that is work and not only a collection. It was not profiled.
Shards that answered nothing for 5 s lost leases. The chain recovered by itself and merged a storm, but its machines were released before the audit, and the repository shared its disk with the first run's.
