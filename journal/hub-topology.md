# Hub topology: gateways, shard leaders and admission

## Problem

1,800 stores report twice a second to each shard: 3,600 reports a second per shard, with 25 ms between hubs. A borrow
must pass through the same shard in about 100 ms, also while 300 stores send six hours of sales or a catalogue goes out
to every store.

## Who talks to whom

These options were compared by counting, not by measurement.

| Option | Connections from stores, 8 shards | Why it was or was not chosen |
|---|---|---|
| One ledger per region, merged between hubs | 1,800 | A key would have three owners, so escrow would be needed between hubs too. |
| Each store dials every shard leader | 14,400 | Every election makes 1,800 TLS handshakes, and every store must reach every hub. |
| **One link to a stateless gateway** | 1,800 | One more hop. The route back travels inside each report, so a lost gateway loses nothing. |

A leader announces itself to all hub nodes four times a second. Asking the local replica of each shard would be
simpler, but one dead process would then hide a healthy shard from its whole hub. Current reads go to the leader: a
follower needs the same round trip for its read barrier, and may be far behind after a cut.

## What stays out of the Raft log

Contact times, routes, resend timers and the reclaim delay are soft state, which a new leader restarts from zero. That
only delays an expiry or a reclaim. A report that changes nothing is answered without a command, so an idle chain writes
nothing. It still waits for a read barrier, shared by all renewals of that round trip: without one, a leader that has
lost its quorum would keep a store "connected" until it noticed.

## Admission of bulk work

A report of more than 1,000 keys, or an import batch, waits in a queue, one report per store, and the log holds only a
bounded number of such keys. Measured in the simulator, with `AdmissionTest` raised to 300 stores that each send 30,000
keys to one shard. The simulator charges for the network and for fsync, **but not for CPU**.

| Bulk keys in flight | A borrow during the catch-up | All 9 million keys merged |
|---|---|---|
| 64,000 | 77 ms | 10.8 s |
| **256,000** | 81 ms | 2.9 s |
| No limit | 518 ms | 0.6 s |

The first guess was 64,000, from assuming one round of admissions per 25 ms round trip. A round takes about 70 ms,
probably because the Raft library keeps one append in flight. That alone would have missed the storm's 10 s goal. On
real hardware a borrow also waits for the merge of what is in flight, so a larger bound is not free, and "no limit" is
far worse than the table shows. On real processes the one queue later became two, of 128,000 keys each: see
[the storm's merge](storm-merge.md).

## Flow control of directives

A store has at most 512 KiB of unapplied directives, over all shards. Measured in the simulator: 40,000 items with
64-character skus (2.6 MB), over a 3 Mbit/s link with a 600 ms round trip.

| Window | Oldest lease (it lapses at 3 s) | Catalogue complete |
|---|---|---|
| None | 7.6 s | at 8.5 s |
| **512 KiB** | 1.9 s | at 8.5 s |

Without the window, renewals queue behind the catalogue, and an import partitions every store on a slow link. A shard
also sends at most 50 MB of directives a second, round-robin, except to a store that is borrowing. That rate is an
estimate of what leaves its event loop half idle, and was not measured.

## Import

400,000 products took 11 s and 12 million accounts 51 s, of which 16 s were the command's own check of the CSV file.
One run on real processes: 3 stores, 4 shards, `--wan-rtt-ms 20`, 64,000 bulk keys in flight, on a shared 32-core
machine with a load average of 42 to 52. No session expired meanwhile.
