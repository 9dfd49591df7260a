# Why the ledger's thread is half idle in a storm

A profile of version 0.3.0 showed the leader's ledger thread only 56% busy while hundreds of backlogs waited. Admission allows bulk
commands 75% of the loop, so the first suspects were the window's limit and the fence's underestimated cost.

## The trace

Each admission and completion was logged in one storm of `bench hub --stores 900 --shards 1 --load-divisor 8`, on six cores of a busy machine,
after [the fence's scan](storm-fence-sweep.md) was gone. The thread was still about 52% busy. The window had room in most samples, and 6 to 30 merges waited.
A merge took about 15 ms, so one should have entered every 20 ms, but the intervals were near 30 ms.

The spacing is a timer on the ledger's loop. It cannot fire while that loop applies the command that entered one round trip earlier, which
is most of the time. Each admission is therefore late by a part of a merge, and the next spacing starts from there.

## Options

`BulkQueueTest` reproduces this on virtual time. Its borrows bypass the queue, and wait for the leader's loop twice. Each cell has the merges' share
of the loop, and a borrow's mean delay.

| A merge, ms | Replication, ms | **Spacing from the last admission** | A fixed schedule that makes up for lateness | The same, but never closer than one merge |
|---|---|---|---|---|
| 8 | 27 | 68%, 6.2 ms | 74%, 7.0 ms | 73% |
| 10 | 30 | 74%, 6.6 ms | 74%, 10.7 ms | 51% |
| 10 | 35 | 66%, 7.4 ms | 74%, 9.5 ms | 67% |
| 12 | 32 | 73%, 7.5 ms | 67%, 17.9 ms | 70% |
| 15 | 35 | 60%, 11.6 ms | 72%, 21.7 ms | 62% |
| 15 | 40 | 56%, 11.5 ms | 67%, 22.3 ms | 56% |
| 20 | 50 | 57%, 15.0 ms | 70%, 29.6 ms | 58% |
| 40 | 30 | 57%, 34.6 ms | 73%, 67.7 ms | 57% |
| Mean of 13 such cases | | 67%, 12.2 ms | 73%, 19.9 ms | 64% |

The last column was expected to win, and gains nothing. Commands can enter only between two applications, so a higher share needs two of them
to enter together, and a borrow then waits for both. The fixed schedule buys 8% of the storm's time with 64% more delay for other stores' borrows,
which set those stores' p99. It is the commit "Make up for late admissions of bulk commands", which the next one reverts.

A starved process idles more, so the first two columns were also compared on real hubs. They alternated every 800 ms in three storms of 600 stores
without a killed leader, at a load of about 130 on 32 cores, so that both had the same neighbours.

| While merges waited | Merges | A merge, ms | Between admissions, ms | An urgent report's commit: count, mean and p90 in ms |
|---|---|---|---|---|
| **Spacing from the last admission** | 128 | 18 | 43 | 91, 114, 167 |
| The fixed schedule | 152 | 19 | 37 | 113, 153, 260 |

That is 16% more merges for 34% more delay. Those storms of 100 backlogs took 9.2, 3.0 and 1.7 s, as the code was compiled and the machine's load varied.

So admission is unchanged. At the 8 ms of a warm merge, 300 backlogs take 3.5 s at a share of 68%, against 2.4 s on a saturated thread. Closing
that gap without delaying borrows needs a merge that yields to the loop between batches of keys, which was not built.

The trace also shows two fixed costs of about a second each: the first five merges run uncompiled code, at up to 70 ms each, and a killed leader's
queue must be sent again.
