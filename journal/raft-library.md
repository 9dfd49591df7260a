# The Raft library, and how much of it is used

## Problem

5,400 store processes each need consensus in under 100 MiB, at under 3 ms of CPU a sale, with a failover in 300 ms. The same
code must run in a seeded simulation, so the library's clock, threads, network and storage must be replaceable.

## Options

From the design study that preceded the code (one run each, three JVMs, 33 commands a second, no TLS). They were not repeated.

| | MicroRaft 0.9 | SOFAJRaft 1.4.1 | Ratis 3.3.1 | Aeron Cluster 1.51 |
|---|---|---|---|---|
| Leader PSS, MB | 39 | 81 | 115 | 101 |
| p99 commit, ms | 2.6 | 3.8 | 7.6 | 7.7 |
| CPU per commit, three nodes, ms | 2.8 | 6.0 | 7.0 | 13.5 |

MicroRaft is the only one that fits the memory, and all four of its dependencies are injectable. The fallback, SOFAJRaft for
shards, was not needed: see [snapshots.md](snapshots.md).

## What reading its handlers changed

MicroRaft keeps what safety rests on: voting, log matching, the commit rule and the read index. The rest did not fit.

| MicroRaft 0.9 | Consequence | Here |
|---|---|---|
| Keeps every entry since its snapshot on the heap, bounded by count | 20,000 entries of up to 256 KiB | Its entries carry no commands. `RaftLog` holds 16 bytes an entry, and appends are filled from it, up to a byte limit. |
| Takes snapshots as heap chunks, on its thread | A stall of seconds | Its snapshots are empty, and only trim its index. Older entries go from the disk. |
| Catches a state machine's exception and continues | Replicas diverge silently | The replica applies entries itself, and halts. |
| Lowers `nextIndex` by one per round trip, and never lowers `matchIndex` | 10,000 round trips for a lagging follower; a wiped one never recovers | A rejection carries the follower's commit index. The same follower now catches up in under 100 messages. |
| Acknowledges entries that it already holds without a flush | A deposed leader can acknowledge its own unsynced entries | The log is flushed before any response. |
| Ignores the term of a refused pre-vote | With one node down, a long log with a low term and a short log with a high term refuse each other forever | The term is adopted. |
| Syncs the term and the vote separately | Four fsyncs an election | They share one record: two. |
| Sends an append after every commit | Twice the messages | Stores wait for the next append or heartbeat. |
| Has one append in flight to each follower | A sale waits for the round trip of the one before it | `AppendSender` sends all appends. See [commit-path.md](commit-path.md). |
| Heartbeats in whole seconds | | See [failover.md](failover.md). |

The price is the use of `io.microraft.impl`. Five classes once imported it; now only `RaftInternals` does, and
`MicroRaftContractTest` pins the behaviour that its callers rely on. An upgrade needs that test and the simulation.

## The log

One record per fsync holds the term, the vote and all new entries. The usual layout, a record per entry and a file for the vote,
was rejected for two reasons. A vote would cost a file, a rename and two fsyncs. And a power loss can tear any of the records of
one write, so that a valid record after an invalid one would no longer prove corruption.

A flipped bit in the *last* record is the hard case. Dropping it as a torn tail loses an acknowledged entry; treating every
torn tail as corruption keeps two intact nodes from resuming after a power cut. Segments are written over zeros, and a disk tears
whole sectors, so a torn frame has a zero sector and a flipped one has none. `RaftLogTest` flips every bit of a segment, and cuts
the power 1,000 times.
