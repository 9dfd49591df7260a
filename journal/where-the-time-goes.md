# Where the time goes on the full chain

One run of 1,800 real stores at 60,000 sales/s, on commit 86757408. [Performance](../docs/performance.md#the-full-chain) has its hardware.

**Method.** Every 2 s, each VM recorded `/proc/stat`, its disk's and its network's counters, and each thread's time on a core and in the run queue
(`schedstat`). Ten times a second, it timed a UDP round trip to the next VM of its stores, and an `fdatasync`. Sales come from the generators'
histograms of each second, and the stores' phases from `stores.csv`, at the slowest hub. Shares are of the median VM, and threads are means.

| Phase | Limit, and how it is counted | Half | 90% | Last, or slowest 1% | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| A sale at peak | 4.8 ms: 1.67 probed round trips of 2.6 ms (a third of the tills share their leader's VM), and an fsync of 0.5 | 6.8 ms | 13.5 ms | 35 ms | Store VMs 57%; event loops 1.6 cores, or 4.4 ms a sale over three nodes | 14 Mbit/s; 0.4 cores for the tunnel | Busy 38%; 1.0 ms a Raft sync | Idle 37%. Event loops wait 3.4 ms a sale for a core. | Slower machines. Half of the generators had a covered p99 below 21 ms, and 90% below 44. The last four lost 0.9 to 2.3 cores to their hosts. One probed round trip has a p99 of 20 ms, and an fsync of 7. |
| A sale at a recovering store, 36 s | 5.6 ms, counted likewise | 7.2 ms | 21 ms | 91 ms | 52%; event loops 2.2 cores | 81 Mbit/s | Busy 40% | Idle 42%, yet event loops wait 5 ms a sale for a core | More work at once. The p99 is 103 to 432 ms in seconds 2 to 6, when all stores send their first reports, and 51 to 106 ms in seconds 25 to 30. Only 0.25% borrow. |
| The backlogs are merged | 5.4 s: a ledger thread's CPU time above its calm 25%. The merge kernel alone would need about 1 s. | 23 s | 30 s | 32 s | Hub VMs 59%; **ledger threads 42%** | 183 Mbit/s | Busy 7% | Ledger threads wait 12% for a core, and **46% for work** | Waiting for others. The tail is 2 s, and its 31 stores are spread over all home shards and hosts. |
| The history is archived | 7.3 s: 18 MB a store at 20 Mbit/s | 24 s | 42 s | 43 s | As above | As above | As above | A transfer yields to the merge for up to 10 s | A fault. All of the last 31 stores have the killed node's shard as their home. The other two hubs had everything after 32 s. |

## What stands in the way

- **A calm sale** is at 1.4 times its limit. Its p99 is that of these VMs' tunnels and stolen cores, which no change to the nodes removes. Fewer
  wake-ups would expose it to them less often: a host's event loops wake 21 times a sale.
- **The merge mostly waits,** at six times its limit. With 1,800 emulated stores on the same hubs it took 16 s, with ledger threads 46 to 49% busy. On one
  machine, a shard merges half of that in 4 to 5 s. The suspect is the [admission window](ledger-scale.md), which keeps about half of the
  ledger thread for borrows. That was not tested. The first store is merged only after 5 s.
- **Other stores lose their leases late in the merge,** 585 of them from second 19 on. The emulated stores lost none. The cause was not isolated.
  A follower of shard 8 suspected its leader at about that time.
- **The first seconds at recovering stores** decide the promise. Their VMs have idle cores over the whole storm, but 2 s samples do not show what
  the event loops waited for in those seconds. That needs a profile of one host at the heal.
- **The statement index** takes about 8 cores a hub for minutes after a storm, and the stores' deferred merges of allowance files take up to 2.3 cores of a
  store VM for 100 s.
