# What a store does at the heal

## Problem

Sales at recovering stores waited 800 ms at the p99 on the [first full chain](full-chain.md), against a promise of 50 ms. The
suspects were the hubs: borrows behind the merge, and grants behind refills.

A rehearsal with idle hubs showed worse: 2,140 ms. It had 60 real stores on six 8-core VMs, 30 processes each, and 8 shards on
nine more; 30 stores had backlogs of 720,000, and a store leader and a shard leader were killed 3 s after the heal. The three
machines of the cut-off stores were at 100% CPU for 20 s. Each leader read its whole log twice, for the report and for the
history, and compiled that code on the way. Leaders that missed their heartbeats were replaced, and their successors began again.

A store with a machine for each node would notice less of this. But it has had six idle hours in which to do that work.

## Changes

Each row is one run, and adds to the one above unless it says otherwise. The p99 is that of the recovering stores over the 30
to 40 s after the heal; the other stores' was 11 to 29 ms.

| Version | Balances, s | History, s | p99, ms |
|---|---|---|---|
| The report is summed during the cut, but from the wrong position, so it was never used | 20.8 | 22.2 | 2,140 |
| The leader sums the report and encodes the history during the cut | 12.5 | 14.3 | 491 |
| Followers do too; background work and compilation at a lower priority | 8.2 | 10.3 | 164 |
| Instead of the priorities, a larger heap while there is a backlog | 7.8 | 9.0 | 642 |
| Both, and the heap shrinks two minutes later instead of 10 s | 8.1 | 10.1 | 46 |

From the third row on, the two hubs without a killed node had the balances after 5 to 6 s. The builds also differed in work on
the sale path, and the benchmark gained a day of learned demand after the first row.

- **The summary** is one serialized report a shard, about 1 MB, which grows by a scan of every 65,536 new events. A new leader
  knows the shards' cursors only as of the last progress command, so the summary starts 4,096 events later, and a report scans
  the gap. It ends when a report is full, which bounds its memory; the rest of a longer cut is read at the heal.
- **Prepared blocks** are files. Memory would have been simpler, but would grow with the cut. A block that the hub asks for
  inside a prepared one is encoded up to the next prepared one, so the hub's cursor need not be known.
- **Followers** prepare as well because, in the second row, the eight stores that changed leader finished 7 s after the others.
- **The heap.** With a young generation of 5 MiB, a node had about 15 collections of 20 to 300 ms in the 3 s after the heal.
  The larger one has one or two. Shrinking it again is the price: 60 to 100 ms on these machines, and several times that when
  30 nodes return their memory together. It is a pause that every node still takes once, two minutes after a long cut.
- **Priorities** matter only on a machine without spare cores, and only within one scheduling group.

## What is left

In the last row, the first two seconds after the heal still had a p99 of 200 ms: ten leaders on eight cores each rebuilt a
report of 178,000 keys, and thirty nodes applied their refills, all in code that had never run.

## An epoch that lapsed after 140 ms

A reply to a probe that the proxy had held through a cut arrived 2.86 s after the probe was sent, and began an epoch with what
was left of the 3 s lease. The store was partitioned again before that epoch's first reply, and refused a signup on a healed link.
An epoch now needs half a lease, which covers another round trip as slow as the last. Refusing shorter leases for good would stop
every merge on a link with a round trip above 1.5 s, so the store takes one after 3 s. Letting later replies to the old epoch's
probes extend the lease would not have helped: the next one came 210 ms after the lapse.
