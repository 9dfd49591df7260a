# K9: repeated fences starved backlogs and imports

**Found by** a model's run of `bench hub --stores 1800 --shards 2`: one shard lost leases, and merged its storm only after 2 to 5 minutes.

**Cause.** Bulk work had strict priorities. A store that loses its lease sends a fence, and an overloaded shard always had fences waiting. Three
kinds of work then never entered the log:

| Work | Waited while |
|---|---|
| The parts of a backlog | Ten merges or fences waited |
| The merge of a backlog | Any short report or fence waited |
| Imports, rebuilds and an audit's checkpoints | Any merge or fence waited |

**Fix.** Each class has a minimum share, counted in commands: a backlog, and a part of one, after every four merges that overtake it, and an import after
every 32. A timeout was rejected: in a storm every part waits for seconds, so it would end the throttling that keeps stores from waiting in recovery.

**Tests.** `AdmissionTest.backlogIsStagedWhileOtherStoresRepeatFences`, `backlogIsMergedWhileOtherStoresRepeatFences` and
`importFinishesWhileStoresRepeatFences`. All three failed before.

**Cost.** In a storm, a short report can wait for one backlog for every four reports ahead of it. Receipts renew its lease meanwhile.

## Lapsing leases: open

Each row is one run of `bench hub --stores 1800 --shards 1 --load-divisor 8 --seed 1 --kill-after-s 0`. The three hubs and the driver were pinned to a few cores of a
32-core machine, which other work also used.

| Cores | Load average | Build | Result |
|---|---|---|---|
| 8 | 10 to 37 | Before the fix | Balances 23 s after the heal, history 24 s, no lease lost, no error in 27 million checked operations |
| 4 | About 90 | After it | Leases lapsed before the storm, while the driver itself lagged by up to 2.8 s. Stopped after 10 minutes, just after the heal. |

So leases lapsed here only when the processes lacked cores, and nothing was tuned. The starvation was not reproduced on real processes. The runs with 2 and 8 shards and
with 6,000 stores were not repeated, so the leases that were lost 45 s after a heal remain untraced. No test shows them.
