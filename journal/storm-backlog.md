# Writing a storm's backlog

## Problem

Through the till API, a VM with ten stores' worth of nodes took 8,000 sales a second. The full storm needs 7.2 million of
each such VM, on each of its three replicas.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A command that makes a running node generate sales | A back door in production. |
| A benchmark process joins the Raft group, and the leader submits batches | Elections on a machine that is saturated on purpose, and 2 GB of replication a VM. |
| One replica generates, and the others fetch its snapshot | Copies the same 2 GB, and two empty replicas cannot pass the rejoin gate. |
| **Each stopped replica applies the same commands, and saves a snapshot** | |

## The same start without coordination

Three machines stop their nodes at slightly different times, so the logs differ: the survivors elect a leader, and an idle
leader commits its progress up to a minute after the cut. The first plan was a marker sale that all three must have
applied. It needs a barrier, which fails once two nodes have stopped. But those two kinds of entry are the only ones that
an idle, partitioned store commits, and no other node has acted on them. So each replica applies its log up to the last
*other* command, and saves its snapshot 1,000 indexes and terms after that entry. The seal and the record numbers are
untouched, so the rejoin gate stays open.

A replica that happened to snapshot a later progress command, or whose allowance table lags, could still diverge.
Each replica therefore reports a hash of its event log files and slices.

## Cost

720,000 operations on each of 6 nodes, on 10 cores that other work shared (load 25 to 35):

| Collector | Time | CPU an operation |
|---|---|---|
| ZGC, the load generator's, which grew its heap to 15 GB | 62 s | 50 µs |
| ParallelGC, in three processes | 13 s | About 20 µs, with start-up and compilation |

The local storm runs in one process, and so keeps ZGC. With a soft limit of 1 GB on its heap, 3 nodes took 14 s.

## Slices

A new chain splits half of each item evenly over all stores, although only some carry a slow seller. Five stores of 1,800,
computed from that split and the generated baskets, without a chain:

| Store | Baskets with a short line | Of the last 20,000 |
|---|---|---|
| 1 | 3.3% | 17% |
| 2 | 0.2% | 2% |
| 3 | 10.2% | 40% |
| 6 | 9.5% | 33% |
| 14 | 7.9% | 26% |

After the heal all those baskets would wait for a borrow. On a real chain of 6 stores, 4.9% of the backlog was refused, and
10% of the recovering stores' sales. A chain that has run for a day is not in that state, so the storm imports a day of the
cut-off stores' demand. `--skip-demand` shows the new chain.

## Checks in small files

Per-item totals of a backlog take about a megabyte for each VM. The steps now save a linear checksum of them, 16 bytes, and
the driver saves the same checksum of the ledger. `report` then needs no chain. It cannot name the item that differs; the
audit and the history check can.
