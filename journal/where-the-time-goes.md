# Where the time goes on the full chain

## Version 0.5.0

One run of 918 real stores, of which 306 reconnect, on commit b28dd99c. The machines for 1,800 were not available. [Performance](../docs/performance.md#a-storm-on-107-machines) has its hardware.

**Method.** Every second, each VM recorded `/proc/stat`, its disk's and its network's counters, and each thread's `schedstat`. Ten times a second it timed a *bare commit*: a
UDP request to one of its stores' three VMs in turn, which awaits its own `fdatasync` and one of the other two's. That program shares the cores with the nodes, and does not avoid a slow leader. Shares are of
the median VM, and threads are means. Hub 3 lost its samples with its power.

| Phase | Limit, and how it is counted | Half | 90% | Last, or slowest 1% | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| A sale at peak, at the 612 other stores | The bare commit: 3.3, 6.7 and 18 ms | 4.4 ms | 7.9 ms | 17 ms | VMs 36%; event loops 4.0 ms a sale over three nodes, in 18 wake-ups | 10 Mbit/s; 0.3 cores for the tunnel | Busy 31% | Idle 60%. Loops wait 0.8 ms a sale for a core. | Slower machines: a tenth lost 0.9 to 2.5 cores to their hosts. 0.08% borrow. |
| The same, at the 306 | 4.0, 12 and 35 ms | 4.7 ms | 12 ms | 35 ms | 36%; 4.4 ms | 9 Mbit/s | Busy 33% | Idle 59%; 1.5 ms | A tenth of these VMs lost 1.7 to 2.7 cores. The worst 5 s are 53.5 ms without any storm, and the bare commit's 53.6. |
| A sale at a recovering store, 35 s | 4.4, 17 and 48 ms; 60 in the worst 5 s | 5.2 ms | 18 ms | 50 ms; 62 in the worst 5 s | 43%; 5.4 ms | 78 Mbit/s | Busy 36% | Idle 52%; 3.4 ms | A core. The three generators with the highest p99 of the run, 47 to 77 ms, were on the three VMs that lost 2.0 to 2.7 cores. Only 0.09% borrow. |
| The backlogs are merged | 9.5 s: a ledger thread's CPU time, 6.3 of it above its calm 15% | 12.7 s | 18.4 s | 20.3 s | Hub VMs 56%; ledger threads 45% | 185 Mbit/s | Busy 7% | Ledger threads wait 9% for a core, and 46% for work | Waiting for others. The last 31 stores have all eight home shards. |
| The history is archived | 7.3 s: 18 MB a store at 20 Mbit/s | 23 s | 33 s | 34 s | As above | As above | As above | A transfer yields to the merge for up to 20 s | The last 31 stores all have shard 5 or 6 as their home, where no node was killed. That was not traced. |

### What stands in the way

- **The recovering stores' 62 ms are within 3 ms of a bare commit on the same VMs,** whose calm worst 5 s already exceed 50. The heal still adds to both: the bare commit's p99 was 29 ms before it,
  48 during it, and 35 at the later peak. What remains to remove is 0.9 cores a VM: 0.6 in the loops, and 0.2 in the compiler.
- **A slow VM costs its own tills.** A third of the tills run on it, whichever node leads. Its leaders move away, so two of the nine groups of three VMs ended with 29 and 32 of 34 leaders on one.
- **The merge is at twice its limit,** and its threads still wait for work half of the time. [The admission window explains a part](storm-wait.md). Stores now begin one shard at a time, which may idle the others.
- **Half of the other stores were missing,** so the hubs had half of the full chain's calm load. The merge and the leases are thus not shown at full size.

## Version 0.4.0

One run of 1,800 real stores at 60,000 sales/s, on commit 86757408. [Earlier figures](earlier-figures.md#the-full-chain-in-040) has its hardware.

**Method.** Every 2 s, each VM recorded `/proc/stat`, its disk's and its network's counters, and each thread's time on a core and in the run queue
(`schedstat`). Ten times a second, it timed a UDP round trip to the next VM of its stores, and an `fdatasync`. Sales come from the generators'
histograms of each second, and the stores' phases from `stores.csv`, at the slowest hub. Shares are of the median VM, and threads are means.

| Phase | Limit, and how it is counted | Half | 90% | Last, or slowest 1% | Computing | Sending | Disk | Waiting | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| A sale at peak | 4.8 ms: 1.67 probed round trips of 2.6 ms (a third of the tills share their leader's VM), and an fsync of 0.5 | 6.8 ms | 13.5 ms | 35 ms | Store VMs 57%; event loops 1.6 cores, or 4.4 ms a sale over three nodes | 14 Mbit/s; 0.4 cores for the tunnel | Busy 38%; 1.0 ms a Raft sync | Idle 37%. Event loops wait 3.4 ms a sale for a core. | Slower machines. Half of the generators had a covered p99 below 21 ms, and 90% below 44. The last four lost 0.9 to 2.3 cores to their hosts. One probed round trip has a p99 of 20 ms, and an fsync of 7. |
| A sale at a recovering store, 36 s | 5.6 ms, counted likewise | 7.2 ms | 21 ms | 91 ms | 52%; event loops 2.2 cores | 81 Mbit/s | Busy 40% | Idle 42%, yet event loops wait 5 ms a sale for a core | More work at once. The p99 is 103 to 432 ms in seconds 2 to 6, when all stores send their first reports, and 51 to 106 ms in seconds 25 to 30. Only 0.25% borrow. |
| The backlogs are merged | 5.4 s: a ledger thread's CPU time above its calm 25%. The merge kernel alone would need about 1 s. | 23 s | 30 s | 32 s | Hub VMs 59%; **ledger threads 42%** | 183 Mbit/s | Busy 7% | Ledger threads wait 12% for a core, and **46% for work** | Waiting for others. The tail is 2 s, and its 31 stores are spread over all home shards and hosts. |
| The history is archived | 7.3 s: 18 MB a store at 20 Mbit/s | 24 s | 42 s | 43 s | As above | As above | As above | A transfer yields to the merge for up to 10 s | A fault. All of the last 31 stores have the killed node's shard as their home. The other two hubs had everything after 32 s. |

### What stood in the way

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
