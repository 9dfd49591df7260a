# Several shards in one process

## Problem

The shard count never changes, so a chain that may grow should start with 32. Each hub node was a JVM. With eight on an 8-core VM, the
first seconds of an import or a storm saturated the host: eight compilers compiled the same code on four cores, and the ledger loops
queued behind them until leases lapsed. 32 idle JVMs take 8 GiB and two cores.

## Design

`NodeMain` takes several `node.json` files, and runs one `NodeSupervisor` for each. A node keeps its id, ports, certificate, data directory,
threads and connections. No format or message changes, and a process's membership is only its command line, so there is no state to migrate.

| What a halt does | Verdict |
|---|---|
| Ends the process, and nothing more | A violated invariant repeats at all three replicas, so one shard would take all 32 down at every hub. |
| Closes and restarts that node in the process | Not built. The code after a call of `halt` assumes that it never runs, and a closed node leaks its open files. |
| Ends the process, and the next one leaves that node out | A node must return by itself once its disk works again. |
| **Ends the process, and the next one runs that node in a child process** | Chosen. A repeating fault costs the other shards one restart at each hub. |

A full heap or a crash in native code is attributed to no node, so it can repeat for the whole process.

## Measurements

Three hubs on loopback addresses of one 32-core machine, without delay, with `-XX:ActiveProcessorCount=8`. **Other work held the load
average at 63 to 137**, so wall times, pauses and lost leases say little. CPU time is from `/proc`. A range covers the hubs of all runs.

Idle, 25 s after the hubs were ready. One hub had separate processes and two had a shared one, in the same run:

| For one hub | 8, separate | 8, shared | 32, separate | 32, shared |
|---|---|---|---|---|
| `host start`, s | 6.4 | 6.4 | 9.9 | 7.4, 10.6 |
| CPU until ready, s | 46 | 10, 14 | 382 | 52, 75 |
| Idle cores | 0.39 | 0.16, 0.23 | 2.10 | 0.86, 0.96 |
| Of those, network threads | 0.16 | 0.06, 0.07 | 1.12 | 0.62, 0.69 |
| Wake-ups a second | 3,100 | 2,500 | 27,000 | 25,000 |
| PSS, MiB | 1,863 | 315, 319 | 8,446 | 648, 785 |

`bench hub --stores 120 --items 6000 --accounts 40000 --backlog 15000 --warmup-s 10 --duration-s 15 --seed 1`, one run each, with a clean audit:

| For one hub | 8, separate | 8, shared | 32, shared |
|---|---|---|---|
| CPU of the whole run, s | 250 to 290 | 95 to 109 | 292 to 322 |
| Of that, compilers | 110 to 127 | 21 to 23 | 24 to 28 |
| Of that, network threads | 41 to 48 | 22 to 28 | 124 to 142 |
| Cores at 4,000 sales/s | 3.1 | 1.0 | 2.8 |
| PSS at the end, MiB | 2,842 to 3,040 | 1,055 to 1,431 | 3,167 to 3,755 |
| Pauses: their sum over the hub's processes, s | 1.6 to 2.7 | 1.4 to 1.8 | 14 to 17 |
| The longest pause, ms | 78 to 146 | 75 to 99 | 245 to 344 |
| Expired sessions: stock import; later | 870; 0 | 0; 0 | 526; 898 |
| Load average at the start | 108 | 88 | 85 |

A run with both layouts at once agreed: 260 s and 2,927 MiB against 89 to 99 s and 1,099 to 1,395 MiB, with 52 expired sessions in the stock import.
With 12,000 items, eight shared shards lost 857 sessions there, so sharing is not shown to prevent that. These runs last about 100 s, in which
separate JVMs never finish compiling. A long run will gain less CPU time. 96 separate JVMs under load did not fit in the memory.

The sum of the pauses is about the same, but in one process each pause stops all shards: a shard is paused about eight times as long.

| Young generation, 8 shards, 12,000 items, one hub each in one run | Pauses | Sum, s | Longest, ms |
|---|---|---|---|
| **128 MiB, as for one node** | 82 | 3.6 | 118 |
| 512 MiB | 22 | 1.5 | 184 |
| 512 MiB, 8 collector threads instead of 4 | 29 | 2.0 | 221 |

The size stays, because it [bounds the longest pause](hub-pauses.md), and a long one now causes an election in every shard of the host.

## The default

More than eight nodes share. At eight, sharing measured better in CPU time and memory, but its pauses were not measured at 1,800 stores, where
a storm allocates far more. Separate processes also let one node be killed, paused or stopped alone, which the history checker and `bench storm` assume.

## What stands in the way

**The goal of 3 cores at 1,800 stores was not shown, and 32 shards will miss it:** they take 2.8 cores at 120 stores. Almost half of that is in the network
threads, because each pair of hub nodes has its own TLS connection. That is 4,560 connections, and the leaders' announcements alone are 11,900 messages a second, each a system call.

| Option | Result |
|---|---|
| Two network threads for all 32 nodes (a prototype) | Idle network threads 0.38 to 0.49 cores against 0.48 to 0.62, and 18,000 wake-ups against 25,000. The guess was that wake-ups were most of the cost. Not kept: 0.1 cores do not pay for closing one node's channels on a thread that lives on. Not measured under load. |
| Shared ledger threads | Not tried. One shard's merge would delay another's borrows. |
| One connection between two processes | Not built, and the next step. It would batch up to 1,024 pairs' messages in one write. A message's sender is now the subject of its connection's certificate, and a move revokes one node's certificate, so each node must authenticate on the shared connection. |
