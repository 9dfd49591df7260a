# The borrow at its floor

## Problem

With 20 ms to a hub and 25 ms between hubs, a sale that borrowed took 89 to 236 ms. It paid for three store commits, a wait for
the shard's one entry in flight, and the way back from the shard's leader.

## Roofline

A borrow must reach the leader, then a second disk, then the store: 10 + 12.5 + 12.5 + 10 = 45 ms. If the leader is in the
store's hub and another hub answers, that is 32.5 ms. A recall travels this path twice: 90 or 65 ms. Each way adds one fsync
at the shard and one at a store.

## Measurements

`BorrowLatencyTest` with `-Dborrow.storeCount=300`: production nodes in virtual time, 600 reports and 3 borrows a second at one
shard, 1 ms an fsync, no charge for CPU. The figures are medians of 41 sales, in ms, with the shard's leader in the stores' hub
and in another. Each row was built by disabling the other changes.

| Change | From the pool | With a recall | Shard fsyncs/s | Store fsyncs/s |
|---|---|---|---|---|
| None | 65, 88 | 116, 167 | 38 | 14.5 |
| P: 32 entries in flight | 50, 76 | 98, 150 | 517 | 14.7 |
| P and D: routine reports are deferrable | 51, 76 | 98, 150 | 41 | 14.5 |
| F alone: followers commit first | 65, 92 | 117, 171 | 38 | 14.6 |
| R alone: the replica in the store's hub sends directives | 62, 90 | 118, 171 | 38 | 14.4 |
| P, D and R | 51, 75 | 98, 149 | 41 | 14.6 |
| P, D, F and R | 50, 50 | 98, 98 | 41 | 14.7 |
| The same, sent from all three hubs | 38, 50 | 72, 98 | 41 | 14.8 |
| Alone: no commit before the borrow | 69, 83 | 117, 168 | 38 | 12.0 |
| Alone: the grant and the retry share a commit | 59, 84 | 119, 168 | 38 | 12.5 |
| **All** | **35, 48** | **70, 95** | **41** | **10.5** |

Without P, the wait for the entry in flight is random, which moves a median by about 5 ms and hides the two store changes.
Together they gain 2 to 3 ms. With all changes the slowest of the 41 sales is within 2 ms of the median.

On real processes (6 stores, one shard, the link proxy, 61 sales each, both builds at the same time), at a load average of 85
on 32 cores:

| | From the pool | With a recall |
|---|---|---|
| 4a6757b | 90, 119 | 173, 224 |
| All | 53, 71 | 95, 122 |

That is 18 to 27 ms above virtual time, and mostly scheduling: [quiet machines](earlier-figures.md#a-borrow) are 5 to 10 ms above it.

### CPU and fsyncs

Commit 3b530ae has a switch for each step, written again after the first ones were lost: `-Dtune.borrow.disabled=PDFRCVA`. C is the copies from all
three hubs, and V and A are the two store changes. Each row is `bench hub --stores 600 --shards 1 --load-divisor 8 --storms 0` on two 8-core
VMs, in opposite orders: 2,500 sales and 77 prefetches a second, and about 50 borrows of waiting sales in 30 s.

| Steps | Borrow p50, ms | Fsyncs/s of a node | Cores of a node |
|---|---|---|---|
| None | 163, 167 | 29, 29 | 0.44, 0.44 |
| P | 127, 124 | 68, 68 | 0.57, 0.48 |
| P and D | 139, 128 | 35, 40 | 0.73, 0.53 |
| P, D, F and R | 91, 86 | 41, 41 | 0.62, 0.55 |
| **All** | **88, 90** | **40, 40** | **0.59, 0.58** |

Together they halve a borrow, for 38% more fsyncs and a third more CPU. The first VM's host was contended, so the single steps' CPU is within the
noise. P alone now costs 2.3 times the fsyncs, not 14, because gateways batch their reports. The CPU of V and A was not measured.

## Decisions

**Only urgent commands are pipelined.** Pipelining everything cost 14 times the fsyncs, for reports that nobody waits for. A
borrow, an intent, or a release for a waiting sale starts an entry, and the routine reports in the queue join it. The window is
also bounded in bytes: 32 appends of 2 MiB to a lagging follower would overflow the connection's queue.

**Followers commit first.** An entry of the current term that the leader and one follower have synced is committed, and the
follower is the first to know. The first plan was a new field with the leader's durable index. Putting that index into the
append's existing commit index needs no change at the follower, so it works with an old one. Two conditions make it safe. The
leader must have committed an entry of its term, because a follower may accept only part of an append. And a read barrier must
wait for the announced index: otherwise a read at the leader could miss what a follower has already told a store.

**Every replica sends a copy.** The plan was that only the store's own hub sends. But a leader learns of a commit last, so the
store next to the leader gained nothing, and a recall still depended on the holder's gateway. Directives are numbered, so
copies need no coordination. The price is two idle TLS connections for each store, and two more small messages for each grant or
recall. The gain in that row assumes that every hub is 20 ms away; with more distant hubs, the row above it is the bound.

**Hedging repeats reports verbatim.** A new report with only the borrow would not start at the cursor if an earlier one was lost.
A hedge does not change the session's route, since that resends a window of directives, and every borrow on a slow link is late.
With the hub of both the borrower and the holder cut off a moment before, a sale with a recall took 370 ms: two hedge delays.

**A borrow that times out in total silence ends its lease.** Otherwise the first 3 s of a cut refuse goods that the standby part
covers. Silence of the one shard is not enough: an overloaded shard would then get a new epoch from every borrowing store.

**Spreading the leaders** hardly changes the chain's borrow time, since a third of the stores is next to any leader. It balances
CPU and limits what a hub's failure interrupts. The first version handed over after 30 s whatever the leader was doing, and
`SlowLinkTest` showed catalogue pages sent twice. It now waits for bulk transfers and external actions, and refuses API commands
during the handover, so that routers repeat them.

## Not built

- **A recall before its commit.** As a numbered directive it is unsafe: the next leader may give the number to a grant, which the
  store would acknowledge without applying. An unnumbered request to release would keep the invariants. But the leader would
  have to predict the ledger's choice of holders with entries in flight, and a late copy could take units from a waiting sale. By
  the roofline it would save 13.5 ms, the time until a follower sends the committed recall.
- **Sending a borrow straight to the leader's hub** would save 12.5 ms each way here, but only because the model puts every hub
  at the same distance.
- **A grant that overtakes earlier directives.** Acknowledgements and the fence rely on one order. Instead, a session with a
  waiting sale gets half of the store's window, and its acknowledgements are urgent. That gain was not measured.
