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

## Wrong guesses

- **The simulated power loss is silent.** A message to a stopped process comes back as a closed connection, so the first version of the test
  passed without the fix. It now cuts the hub off too.
- **Emulated stores show what real ones would lose.** They now request direct renewals, but still end no lease when a borrow or a prefetch times out,
  suspend no session, and leave a gateway only when its connection closes.
