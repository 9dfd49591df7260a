# K14: tests that fail when a process stalls

**Found by** a model that read [flaky-tests.md](flaky-tests.md) and [failover.md](failover.md).

| Tests | Cause | State |
|---|---|---|
| Five that borrow once | A sale waits for at most 1 s | One stalled node is now replaced in time. A stall of all nodes refuses the sale only if it ends near the deadline. |
| `OperationModesTest` | Its sale in recovery borrows over a round trip of 800 ms, which leaves 200 ms of the timeout | Open. It failed 2 of 43 runs at a load average of 30 to 60 on 32 cores, with `borrow_timeout`. The other borrows took 815 to 986 ms. |
| `DiskFaultTest` | Two JVM starts of 20 s each outlast its till's 60 s | Not reproduced again |
| `prune` in `RunbookTest` | `store retire` did not wait for the last release | Fixed earlier. Not reproduced again. |

**Measured.** On real processes, each of nine nodes was paused three times for 1.3 s while a sale borrowed with a recall. All 27 sales were accepted.
They took at most 0.6 s, or 1.4 s if the paused node had the request. `BorrowLatencyTest.aBorrowWithARecallSurvivesAStallOfAnyOneNode` repeats that.

**A stall of all nodes.** If it passed a sale's deadline, the store found no answer from any hub, took that for a cut, and refused the sale. A deadline
whose timer runs 100 ms late has already missed the limit of 1 s, so the sale now waits 500 ms more, once. A timely deadline is unchanged.
`BorrowLatencyTest.aBorrowSurvivesAStallOfAllNodes` fails without that.

**Cost.** A store that stalls and is also cut off answers that sale 500 ms later.

**A stall that ends just before the deadline** was first judged unfixable, because the store must answer at 1 s. That was wrong: the timer saw only a stall
that covered the deadline itself. `BorrowTimer` now checks every 50 ms during the last 500 ms, and a check that runs 100 ms late leaves 500 ms from then.
A borrow that ends within 500 ms still costs one timer. `BorrowLatencyTest.aBorrowSurvivesAStallOfAllNodesThatEndsJustBeforeItsDeadline` has stalls of 550
to 1,050 ms; the one of 970 ms failed before.

A stall of all hubs, while the store runs, is a cut to the store, and the sale is refused as documented.

## The pause in `FailoverTest`

A shard's leader used to keep its leadership through a pause of 750 ms, and now only through 240 ms. The two goals exclude each other: followers cannot tell a
pause from a failure, and an election that begins after 750 ms leaves a borrow 250 ms for it and for its own round trips. The shorter timeout is why the
sales above succeed. The longer pause is tested again, for the outcome that matters: `aShardCommitsDuringALongPauseOfItsLeaderAndLosesNothing`.
