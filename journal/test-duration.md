# The test command on two cores

The goal is 10 minutes on two cores. The first complete run there took 24:04, and a run on a small VM failed with
"port already in use".

**Method.** `taskset` on two cores of a shared 32-core VM (AMD EPYC, load average 20 to 30), from a fresh clone, with the
dependencies downloaded. A sampler added up the CPU time of each kind of process. Each figure is one run, and a node's
start varied by a third with the other cores' load, so a difference below 15% says little.

## Where the time went

The first guess was that tests wait for the protocol's timers, and that more of them should run at once. It was wrong:
the two cores were idle for 9% of the run. The goal is a budget of 1,200 CPU-seconds, and the run used twice that.

| Process | Before, CPU s | After all but the last kept change |
|---|---|---|
| Nodes: 170 to 180 starts, and their work | 1,190 | 930 |
| Test JVMs, of which the simulation is 190 | 470 | 460 |
| Maven: javac, Error Prone, the formatter | 430 | 210 |
| AOT training runs | 170 | 35 |
| `escrow` commands | 110 | 120 |
| Link proxies | 90 | 60 |
| Wall time | 24:04 | 17:56 |

With the last change, and tests that start 21 more nodes, the run took 17:43.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| Maven without the optimizing compiler | 340 to 235 CPU s | Yes |
| A 1 GiB initial heap in huge pages, and a larger code cache, for Maven | 235 to 193 CPU s, measured with the serial collector and without bytecode verification | Without those two |
| Modules in parallel | Not measured alone. C1 leaves a compilation one thread, so the second core would idle | Yes |
| Every test's nodes run from the unpacked distribution | One training run, not five: 135 CPU s | Yes |
| The history checker's run uses the distribution | No second build of the checkout: 90 CPU s. `.ci/run` still tests that build | Yes |
| One shared chain and one other at a time | At most 27 nodes, not 44. An idle chain of 15 takes 0.3 cores | Yes |
| The proxy without the optimizing compiler | 2 CPU s a chain, in its first minute | Yes |
| A JKS key store in memory, not PKCS12 | PBKDF2 was about 8% of a node's start | Yes |
| Less inlining and later compilation in tests' processes | 10% to 30% of a node's start, in a noisy comparison | Yes |
| The serial collector for tests' hubs; no huge pages; no replay of the training | Within the noise | No |
| The optimizing compiler for the simulation | 150 s, against 110: compiling took 40% of the CPU | No |
| Error Prone on Maven's own class path, loaded once and not for each of 30 compilations | About 70 CPU s | No: the jars must exist before Maven starts |
| A dynamic class archive for `escrow` | 1.9 to 1.3 CPU s a command, but the first takes 3.7 and it printed errors | No |

A node's start is 2 CPU-seconds alone and up to 3.5 among 30 others, and its profile is flat: a quarter each for C1, the
main thread (half of that is TLS), and the first messages in the interpreter. So the goal is out of reach while the tests
start 190 processes. Fewer shards or restarts would change what the fault tests cover.

## Leaving repetitions to CI

`-Dextended` has three quarters of four randomized tests' seeds, both sets of planted bugs, and the benchmarks on real processes.
The goal is still missed. The machine's speed varied more than the change gained: the same compilation took Maven 151 to 243
CPU-seconds, whatever the VM's own load average. So only runs made at the same time compare well.

| Run on two cores | Wall time | Maven, CPU s | Simulation, CPU s | Nodes, CPU s |
|---|---|---|---|---|
| Before | 15:25 | 211 | 150 | 827, in 188 processes |
| After | 13:45 | 151 | 65 | 872, in 170 |
| After, at `5b90364` | 16:46 | 243 | 96 | 999, in 170 |

Relative to Maven's time, the simulation costs 40% less. The benchmarks had taken 78 s. Running the hub's test classes in
parallel was not measured alone. These were tried, the first four beside an unchanged run, and none was kept:

| Change | Result |
|---|---|
| Default compile thresholds, and the serial collector for hubs | 817 s against 825 |
| Default thresholds and inlining | 822 s against 825 |
| The history check with no other chain running | System tests in 751 s against 772; the check itself in 106 s, not 214 |
| The runbooks too | 726 s against 772, but twice the idle time, which a faster machine would not hide |
| Error Prone loaded once, by `plexus-compiler-javac-errorprone` | Not available for the compiler plugin's version |

An idle node takes 20 to 30 ms of CPU a second, and a test's load lasts as long as its restarts, so two chains on two cores
prolong each other. What is left to move is Error Prone and the formatter (115 CPU s), or tests of promises and of the docs.

## The demo

| Nodes, on two cores | Time |
|---|---|
| A training run, then default options | 57 s |
| A training run, then C1 only | 47 s |
| **No training run, C1 only** | 32 s |
| The same with an existing cache | 24 s |

## Ports

A temporary cluster took the ports below 32,768, assuming that ephemeral ports start there. In a network namespace with
the range 32,000 to 33,000 the demo failed at its first attempt: a hub's outgoing connection had taken the port of a store
node that had not started yet.

Reading the range is not enough, because tuned servers make every port from 1,024 ephemeral. A reservation now also binds
each port with `SO_REUSEADDR`, without listening. Linux never picks a bound port for an outgoing connection, and a server
can still listen on it. Ports below the range are tried first, because closed connections fragment the others.
With every port ephemeral, the whole test command then had no port conflict.

## Holding a store in recovery

`OperationModesTest` sent its requests within the three round trips of an 800 ms link, which a starved test can miss. A
slower link lapses the lease. A backlog on a narrow link is still a duration. The test now uses a state: its redemption in
the cut opens a claim, which waits for the member's home store. That store is cut off, on a chain whose sessions never
time out, until the requests are answered. The cost is one more chain. The first version dropped the slow link, and
was weaker: the requests no longer arrived before the merge. The test has both.

## A bug that the slow machine found

Two of three runs failed in `RunbookTest`: `prune` waited for a position of a retired store that no hub had archived. The
first guess, that `store retire` returned before the last sale was archived, was wrong. The test's till tried one more sale
after the retirement, the store logged that refusal, a report merged it, and the nodes stopped before the next upload.
Waiting longer in the command cannot help, since a till may ask at any time.

Logging no refusal at a retired store failed the simulation at seeds 4 and 11: P1 promises that a retry gets the same
outcome and that another body is a conflict. So the refusal is logged, and a store that has reported its retirement sends
further reports only while its whole log is archived.

At first the first report of a new leader or a new epoch did not wait, which looked rare enough. It failed one run in six: a
leader that is stopped transfers its leadership, so stopping the store itself creates a new leader, which lives long enough
for one report. Now only the report that acknowledges the retirement does not wait, and `store retire` waits for its history.
That was a livelock: if the report was lost while a till kept sending, the log was never wholly archived. The store now
records the position of its retirement, and always reports up to that or the archived position, whichever is higher.

## CI on 32 cores

With version 4, `.ci/run` took 35 minutes: 0.6 for the linters, 9 for the modules before the system tests, and 25 for those.
The first suspects were the builds of the old releases and the scenarios' sleeps. Neither was the bound.

| Finding | Evidence | Change |
|---|---|---|
| About 135 tests shared four permits for dedicated chains | The tests of shared chains had ended after 3 minutes | Eight permits |
| `ReleaseUpgradeTest` had one permit, and ran nine chains of 15 nodes on it at once | Its class was marked, and its methods are concurrent | A permit for each method. This costs time, and removes the run's largest load |
| A sequential class queued behind some 50 scenarios for each of its methods | `ArchiveTest` and `UnreachableStoreTest`, with four tests each, ended last | Concurrent methods enter the queue one at a time |
| A module waited for its longest class | `RestoredCountTest` took 117 s of the simulation's 134 | Simulated methods run concurrently |

A scenario takes 30 to 165 CPU-seconds, with a median near 85, on a machine with a load average of 45 to 100. So a chain uses up to two
cores, and eight leave about half of the machine free. More were not tried: a borrow fails after 1 s without a core. The gain of
each change was not measured, because no idle machine was available.

| Rejected | Why |
|---|---|
| Unit tests beside the system tests | The simulation uses every core, and would starve the chains |
| One build, and then all modules' tests at once | Maven 3 orders even `surefire:test` by dependencies. A process for each module needs installed jars, or filters that could omit a test unnoticed. A build without tests still takes 3 minutes |
| The linters beside Maven | 36 s |

`ScarceBorrowTest` took 95 s, because each command updated the clock of each of 6,000 model stores. It now takes 21 s on two busy cores.

## Two cores, with version 4

The goal of 10 minutes is still missed. A clean `bin/mvn verify` on two cores of a machine with a load average of 60 to 115 was stopped after
602 s and 819 CPU-seconds, when it had finished `hub` and no later module. Of the goal's 1,200 CPU-seconds, a build without any test takes
about 420. So leaving most simulations and system tests to `-Dextended` would probably not suffice, and was not done.
