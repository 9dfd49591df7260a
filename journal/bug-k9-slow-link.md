# K9: a store on a link of 32 kbit/s never reconnected

**Found by** a model, while it fixed [H2](bug-h2-transfer-timeouts.md). `very_slow_uplink.py` shows it on real processes.

**Causes.** Two loads each kept the link's queue above the lease of 3 s.

| Load | Fix | Test, which fails without it |
|---|---|---|
| A hub kept at least 24 KiB of history in flight, which takes 6 s. | After a timeout, it fetches from that store in pieces of 2 KiB, until the window has grown back. | `ArchiveReplicationTest.aVerySlowLinkSoonQueuesLessThanHalfALease` |
| A ping that waited 600 ms caused a handshake, which delayed the next ping. | On a store's link, a stall that ends by itself doubles that timeout, up to 12 s. Four prompt answers reset it. | `StallDetectorTest` |

**Failed attempts.** Each of the two changes alone, in one run: the sales were merged, but nothing was archived in 150 s.

**Result.** With both, the scenario passed eight times of eight, at a load average near 100 on 32 cores. The six timed runs took 68 to 140 s, of which the
history needs about 40. The lease still lapses several times meanwhile, and 140 s is close to the scenario's limit, so it remains a known issue.

**Cost.** After a fetch has timed out, the next backlog starts with about four more round trips. On a link that flaps faster than four reports, a
dead connection is replaced after up to 12 s, instead of 0.9 s.

**Failed attempts at the remaining lapses.** Each hub begins with a window of 64 KiB, which takes 16 s on this link. Beginning with one fetch of 2 KiB
took 60 s in one run. With a fetch size that follows the last response, two runs took 90 and 104 s, against 124 s without a change. The lease still lapsed
once or twice in each, for a reason that was not traced. A variant that at most doubled the fetch size failed four cases of `ArchiveReplicationTest`: after a short
delay, it used 2% of a link of 3 Mbit/s. That is worse than the bug, so none was kept.

**A busy store at 64 kbit/s: open.** A model healed a store with 10,000 sales of backlog and 30 more a second, on four shards at a round trip of 300 ms. In three runs
of three, it was not connected after 62 s, and no sale was lost. `busy_store_recovers_on_slow_link.py` shows it. A trace of every message showed that the link's 8 KB/s suffice: the
history needs under 30 s. There are three causes.

1. The store [left a working gateway](bug-slow-upload-taken-for-stall.md), and uploaded the block again. That is fixed.
2. While a sale waits, the store and its followers send copies of the unanswered reports every 150 ms: up to 57 KB/s.
3. The hubs send up to 24 KB/s of replies and directives in a new epoch, and 40 KB/s with the answers to those copies.

| Attempt, one run each | Connected after | Lapses |
|---|---|---|
| No copies of reports | 61 s | 3 |
| No copies, and the first cause fixed | 35 s | 1 |
| No copies in recovery, and the first cause fixed; also a window of eight reports | 53 s | 2 |

Only the first cause's fix was kept. The lease still lapsed in each attempt, and the copies are what lets a borrow survive the failure of a hub node.

## On virtual time: two causes removed, two open

The simulated network has a queue for each connection, which hid the copies' cost. `NarrowLinkTest` gives all of a store's connections one queue for each
direction. It reproduced both scenarios. At 64 kbit/s, copies of reports took 10 KB/s of the 8 KB/s, and the store was not connected after 60 s.

| Change | Simulated result |
|---|---|
| In `recovery`, copies follow after two round trips instead of 150 ms | No copies while the link has a queue |
| Failed: every backlog begins with pieces of 2 KiB | With the change above, one epoch in both scenarios. But it used 2% of a link of 3 Mbit/s with a round trip of 600 ms, as the earlier attempt did. |
| Failed: two extra pieces classify the link first | The added round trip left 269 KB/s where `ArchiveReplicationTest` requires 281 |
| Those pieces also replace the first chunk, which tells the block's size | No added round trip. One epoch and 49 s at 32 kbit/s. One lapse and 27 s at 64 kbit/s. |

Two responses that are written together can share a TLS record, and so arrive without a gap. The second request therefore follows 30 ms later, and the
measurement is repeated once if they still arrive together. That was found by reading, and no test covers it.

**On real processes,** at a load average near 100, the busy store was connected after 56 and 39 s without that interval, and after 46, 33 and 38 s with it. Before, it was
partitioned after 62 s. The two changes were measured only together. At 32 kbit/s, **no gain was measured**: 83 s without the interval, and 127 and 62 s with it, against 68 to 140 s before.

**Cost.** A backlog's upload starts 30 ms later, and has 4 KiB more. In `recovery`, a borrow survives the loss of its gateway only on a round trip of up to about 250 ms.

**Open.** The lease lapsed in every run on real processes.

1. After the heal, the store's three nodes shake hands with up to three hubs each, and stalls cause more handshakes. The logs show those around the lapses. The simulation has none.
2. A new epoch's directives were over 20 KB, and the transport lets 32 KiB of bulk data precede a renewal. Its frames have a fixed size of 16 KiB, which older stores require.

## Copies of directives: two more causes removed

A trace of `NarrowLinkTest` at 32 kbit/s showed that the directives themselves were small, 5.5 KB an epoch. The shard sent them again every 500 ms while they were still queued, so the
queue towards the store reached 10 s, and the store was partitioned for most of the 60 s.

| Change, cumulative; one simulated run each | Result |
|---|---|
| None | The lease lapsed in every epoch |
| A report has the store's last round trip if that exceeds 250 ms, and the shard resends after three of them, or one lease at most | Two lapses in the first 12 s. A third followed once the store was connected: its copies of reports, every 150 ms, took 6 KB/s of the 4. |
| A copy of a report waits for the shortest of the last eight round trips, and a slow link gets no piece of history beyond its window | Only the first two lapses. The queue towards the hubs fell from 1.2 to 0.6 s. |

`aBusyStoreKeepsItsLeaseAfterItsThirdEpochAt32Kbit` asserts that. On real processes, `very_slow_uplink.py` and `busy_store_recovers_on_slow_link.py` passed once each; their recovery times were not recorded.

**Cost.** On a link with a round trip above 250 ms, a lost directive is sent again after up to 3 s instead of 0.5 s. Above 150 ms, a borrow's first copy leaves after one round trip.

**Open.** In the first seconds, the two pieces that classify the link, the borrows and their copies queue for 1.3 s, and the epoch's directives for as long in the other direction. That is
just above a lease, so `aBusyStoreRecoversInOneEpochAt32Kbit` still fails. Smaller directives or a later start of the upload were not tried.
