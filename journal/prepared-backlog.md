# A prepared backlog outlasts a restart

All figures are from a shared 32-core VM at a load average of 60 to 160, one run each, with backlogs of 720,000 operations and two shards.

## Problem

A node deleted its [prepared blocks and summaries](reconnection.md) at each start, and when it installed a snapshot. It then repeated six hours of
work at full speed. `bench storm` restarts every cut-off node, so on shared cores that work was still running at the heal.

## Design

A file's name has its range of the log, and a hash of its inputs: the log's chain hash at the range's end, the format version and, for a summary,
each shard's incarnation. Once a node has caught up, it keeps the files whose name and checksum match, and deletes the others. The open summary gets a
checkpoint every 16,384 events, of 270 KB here. No file is synced, because a torn one fails its checksum.

| Rejected | Why |
|---|---|
| A manifest of the files | It can disagree with them after a power loss, and would need the same validation. |
| The summary in the Raft snapshot | The nodes' summaries end at different positions, and a snapshot must be equal on all three. |
| Sealing the summary in place of a checkpoint | Each seal names every key once more, which the hubs would pay for in the merge. |
| Validating at the start, before the node has caught up | Its log then ends at the snapshot, before the last checkpoint. |

Listing a summary's inputs found [a wrong answer after a restore](bug-summary-precedes-restore.md).

| Three nodes, 33 s after a restart in the cut | Files deleted, as before | Files kept |
|---|---|---|
| CPU of the process, s | 15.9, 16.2, 16.7 | 6.0, 6.1, 7.9 |
| CPU of its background threads, s | 6.9, 7.6, 7.1 | 0.1, 0.1, 0.4 |
| PSS, MiB | 263, 285, 271 | 181, 169, 193 |

The benchmark's backlog writer now writes these files too, as a real cut would have. That corrects the benchmark, and is no gain of the product.

## The waits for a safepoint

Six nodes ran in one scheduling group on two cores, and prepared their backlogs from nothing while two stores sold 33 baskets a second.
`-XX:+SafepointTimeout` named the threads that a safepoint awaited for over 70 ms: **both compiler threads (nice 12), the background threads
and the warm-up's loop (nice 8).** The guess had been the background threads alone. A thread of low priority that has used its time slice waits long for the next,
and the event loop waits with it. The preparation also causes the safepoints: 20 to 90 in half a minute.

| Attempt, 20 s each | Each node's longest wait for a safepoint, ms | The two stores' p50, ms | Their p99, ms |
|---|---|---|---|
| The defaults, two runs | 63 to 161; 57 to 232 | 30, 25; 42, 28 | 272, 355; 251, 251 |
| Compilers at nice 0 | 88 to 227 | 1,054, 733 | 1,934, 1,733 |
| `sched_setattr`: slices of 0.2 ms at nice 0, and 0.3 ms for the other threads | 45 to 148 | 41, 68 | 299, 543 |
| Only the slices at nice 0 | 61 to 130 | 32, 39 | 494, 314 |

With a scheduling group for each node, background threads at nice 0 gave a p99 of 666 ms, beside 184 ms with the compilers at nice 0 too. Other pairs of priorities
differed by less than the noise. **No attempt was kept:** the priorities gain far more than their inversion costs. The preparation's burst is gone instead, except at a node
that has lost its files or has events of format version 3. A compiler thread can still delay a safepoint on saturated cores.

## The first seconds after the heal

One profile of a leader showed its loop at two to three times its earlier CPU for 6 s, with no method that stands out. It loaded about 50 classes, half of them lambdas.
Nothing was changed for that. A random delay of the reconnection would help only stores that share cores, and would use up to 3 s of the 5 s goal for the balances.

## Memory

The burst grew the heaps to 180 to 270 MiB, and PSS to 283 to 382. G1's periodic collection does one step of a cycle each minute, and shrinks the heap only at a
remark, so PSS was still 222 to 287 MiB six minutes after the heal. A shorter interval would spend CPU on marking at every idle store, and was not tried.

With the files of a real cut there is no burst. About a minute after the heal of one `bench storm`, the six recovered nodes had 173 to 202 MiB, and the six that were never cut off 173 to 211.
The goal of 200 is missed by about as much as without a cut.
