# Renewing a lease without the ledger

## The budget before

A store reports every 500 ms, and an answer takes up to 150 ms, so a fault finds 2.35 s of a lease of 3 s left. A store needs all eight shards.

| Fault | What the renewal waited for | Worst case |
|---|---|---|
| A leader is killed | The election, the next tick, a commit | 0.9 s |
| A leader is silent | The leader timeout too: 0.3 s, or three times the longest recent delay | 5.9 s |
| A gateway is silent | 1 s of silence plus the reports' transfer time, which misses the third tick; then a probe through one other hub a tick | 1.6 to 2.1 s; **1 s with a prefetch** |
| Both | The probe after the election takes the dead hub or the other one, by turns | The leader timeout and 1.2 s |
| The leader's loop is busy, with iterations of *L* | Input, proposal, the follower, its response, the apply. A receipt needs a read barrier, which waits for the previous one. | About 4 *L*; 8 *L* for a receipt |
| The gateway's ledger loop stalls | The leaders' announcements expire after 2 s, and the gateway drops reports | The stall |
| A node catches up | Nothing, but the other follower is the whole quorum | That follower's stall |
| Megabytes on a connection | History, allowances and snapshots yield to reports. Appends do not, but only 2 MiB are in flight. | 0.1 s at 183 Mbit/s |
| The repository is slow | Nothing: no report's answer waits for the backup | 0 |
| Directives are unanswered | The session expires after 5 s, and acknowledgements count when the leader reads them | Not changed |

*L* grows with the load: up to 150 ms of reports, 80 ms of bulk work, any number of borrows, and a snapshot's capture.

## Options

| Option | Verdict |
|---|---|
| Probe the other gateways earlier | Not built. It fixes the silent gateway alone, and a probe joins the store's queue at the overloaded leader. |
| The network thread sends a receipt for every late report | Not built. It would serve old stores too, but parses and tracks every report twice, and does not get past a silent gateway. |
| A leader's lease, which needs no round trip to a follower | Not built. It would add a clock to the argument that a deposed leader renews nothing. |
| **The store asks when an answer is late, and network threads confirm the term and grant** | Chosen. It costs nothing while answers are prompt. [The protocol](../docs/protocol.md#leases) has the rules. |

A grant does not reset the session's timers. The ledger's loop publishes how long each session is certain not to expire for silence, and a grant ends
before that. So the network thread writes no session state, and a wedged loop loses its leases 1.5 s later than before.

## Each change's gain

`LeaseRenewalTest` with `-Dlease.seeds=10`: leases lost, of 48 in each of the 10 runs. With both changes, 25 seeds of the last three rows lost none.

| Fault | Neither | The timeout's limit alone | Direct renewals alone | Both |
|---|---|---|---|---|
| A hub loses power | 32 | 32 | 0 | 0 |
| The same, after a shard's followers paused for 1.3 s | 86 | 29 | 60 | 0 |
| Hub processes pause for 0.5 to 1.5 s, one after another | 10 | 10 | 0 | 0 |
| A leader's loop computes for 1.4 s, and then its followers' | 36 | 36 | 0 | 0 |
| The only follower's loop blocks for 3 s, twice | 112 | 112 | 0 | 0 |

## On real processes

All processes of `bench hub --shards 1 --load-divisor 8 --seed 1` shared 5 cores. Each row is one run, with a leader killed in the storm.

| Run | Leases lost: stock import, peak, storm | Oldest lease in the storm |
|---|---|---|
| 900 stores, before | 46, 0, 217 | 3.4 s |
| 900 stores, after | 0, 0, 0 | 1.4 s |
| 3,000 stores with the sales of 6,000, after; `--items 32000 --accounts 2000000 --backlog 24000` | 630, 422, 2,344 | 5.2 s |

The first two rows do not isolate this change. The first also ran a profiler and a script that copied its logs, and the merge became faster in between.
In the second, all three ledger loops once stalled for 1.2 to 2.4 s during the import, and no lease lapsed. That command was not identified.

In the third, each ledger loop got a third of a core, the driver lagged by up to 3.2 s, and the proxy's one thread was saturated, so the losses do not
show where a hub's limit is. The chain recovered by itself, and the audit was clean. Passes went on for five minutes after the last sale, and then ended.
6,000 stores could not be run: the proxy needs six sockets a store, and a process could open 20,000 files.

A rehearsal with 68 real stores, of which 34 reconnected, lost no lease of an uncut store, also when a hub lost power. But seven recoveries lapsed with the shard
whose leader was killed. Their times suggest two causes, which the simulation then reproduced:

- The new leader had not seen the new epoch's first report, and granted nothing in an epoch that it did not know. It now grants in any later epoch.
- A store sent no probe while a short report was built in the background, and a saturated host starves those threads for seconds. It now probes from the next tick on.

Three delays remain:

- An election took 1.5 s and six terms in that run. Its first timeout is 75 ms and doubles, which is too short for voters that wait for a core.
- A restarted node replays its log before it listens, for 30 to 45 s, and then applies 2 MiB of appends at a time, for up to 8 s each. Its gateway used to
  drop all reports during such a stall, because the leaders' announcements waited for that loop and expired. Its network thread now receives them.
- A snapshot's capture held the loop for 24 to 308 ms on these cores. It was not shortened.

## Wrong guesses

- **The simulated power loss is silent.** A message to a stopped process comes back as a closed connection, so the first version of the test
  passed without the fix. It now cuts the hub off too.
- **Emulated stores show what real ones would lose.** They now request direct renewals, but still end no lease when a borrow or a prefetch times out,
  suspend no session, and leave a gateway only when its connection closes.
