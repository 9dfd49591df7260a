# Tests on a slow or stalled machine

A test that had always passed failed once on a busy build machine. The others were then run under two kinds of stress:
busy loops on the same cores, and `SIGSTOP` of single JVMs for 20 ms to 2 s, every 1 to 10 s for each.

| Stress | Runs | What failed |
|---|---|---|
| `transport`, `client`, `cluster` and the console, stalls of up to 0.5 s (some 2.5 s) | 93 | Nothing |
| All system tests, stalls of up to 0.5 s | 3 | Nothing |
| The same, up to 0.8 s | 3 | Once: a data directory was still locked after a kill |
| Eleven classes of them, up to 2 s | 3 | Twice a borrow timed out, and once a lease lapsed |
| All system tests, 16 busy loops on 8 cores | 1 | The AOT training timed out, which failed four tests |
| The AOT training alone, 3 busy loops on 2 cores, stalls of up to 1.2 s | 18 | 16 runs; after the fix, none of 12 |

Random stalls found the borrow timeouts one at a time. A temporary change that withheld each borrow for 1.3 s found five
such tests in one run, and showed that the training depended on the timeout too.

## The borrow timeout

| Option | Result |
|---|---|
| A longer timeout in the tests' chains | Not built. The fault tests share those chains, a shard denies a borrow after 12 ticks anyway, and the scenarios run on the defaults. |
| Repeat a refused sale until it succeeds | Not built. It would hide a wrong refusal. |
| Repeat it only if the refusal took the whole timeout | Built in `88d3eba`, and reverted. A model's review found that it would hide a waiting sale that its grant never wakes. |
| Prefetch until the store holds the stock | The same: those sales then no longer borrow. |
| **Keep the single attempt** | Chosen. These tests fail if a process stalls for over 1 s during a borrow. |

## A retired store's last release

With stalls of up to 1.4 s, `prune` failed once in `RunbookTest`, and its error named no cause. The first guess was an
election during its audit, but 36 runs of it on a stalled chain passed. The log's times fitted an audit that waits for
history. A retiring store logs one release for each shard, and `store retire` waited only for the position that *every*
shard had merged, so the store could be stopped before it uploaded the last release. The command now waits for
`highest_merged_position`. The cause is inferred: the failure did not recur in six more runs without the fix.

## Wrong guesses and limits

- The simulation was suspected of depending on the iteration order of `Set.of` or on identity hashes. Six seeds gave equal
  digests in two JVMs with different hash generators.
- Stalls of 1.4 to 2 s can lapse a lease of 3 s, most easily behind `OperationModesTest`'s round trip of 800 ms. The store is
  then rightly partitioned, and a test that asserts its mode fails. The tests keep the default lease.
- At 20 s for each JVM's start, the outage in one `DiskFaultTest` outlasts its till's 60 s. The limit stays.

## Two cores, after slices followed the goods

One run of `bin/mvn verify` under `nice -n -15 taskset`, on two cores of a busy machine, had four failures in the system tests.

| Test | Cause | Change |
|---|---|---|
| `OperationModesTest` | It read `slice` when one shard was partitioned, and sold one unit more after the item's shard was too, 0.5 s later. The standby part then covered the sale. | It sells one more than `slice_if_cut`, and then asserts that `slice` equals that. |
| `ArchiveTest` | It parsed every file of the archive as blocks. A shared chain that has run long enough also has a checkpoint. | It skips that file. |
| `DiskFaultTest`, `TillIntegrationTest` | Store nodes took about 30 s to start, and a borrow probably timed out. The suspect is the `nice`: a store's JVM sets absolute priorities, so its threads ran far below the hubs' and the tests'. | None |

## The scenarios and fixtures of version 4

Three consecutive runs of CI failed in the system tests, each for another cause. The new fixtures and the Python regressions were
then read for races. None of these had been seen to fail, except the last.

| Race | Change |
|---|---|
| `SIGKILL` and `SIGSTOP` were followed by a fixed sleep or by none, although a thread in `fsync` handles neither | The harness also waits for the threads' states in `/proc` |
| One scenario copied the data directory of a running node | It pauses the node |
| Three scenarios read a compensation or a slice once | They wait for it. The expected values are unchanged |
| Two releases could be built at once, into one Maven repository | One lock for all builds |
| `OperationModesTest` borrowed over a round trip of 800 ms, with a timeout of 1 s | Its own chain has 3 s. All other chains keep the default |

`wait_for_settlement` still sleeps 2 s between a merge and the wait for propagation, and several scenarios sleep through a protocol
timer. Those durations are their workload.
