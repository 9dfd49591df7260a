# Leases at an overloaded shard

All figures are from single runs of `bench hub` with 8 shards, on VMs of unequal speed, under a sampling profiler. Several changes went into
each run, so few gains are known alone.

## Failures that sustained themselves

| Seen | Cause | Change |
|---|---|---|
| Four shards stayed saturated for minutes during an import | The fence of a store that lacks the catalog visits every item, but was a small command. 1,800 fences outlasted a lease, so each recovery lapsed again. | Fences are bulk work, whose window follows its measured duration. A report that waits gets a receipt, which renews the lease. |
| With 18,000 stores, a handover cost most leases of its shard | A full report window was hedged even without a borrow, so a shard that was 1.5 s late got about seven copies of each report. | A full window is hedged only while a sale waits. The next run's two handovers showed no loss. |
| Recoveries waited about 30 s in the queue | The first estimate of a fence's cost admitted only 128 a commit. | Ten times as many. |
| A leader was deposed at the start of an import | It pushed a page to 18,000 stores in one task, and later resent them all in another. | Pushes are paced, and resends travel with answers. |
| A third of a leader's loop went to `/v1/propagation` | Each waiting import polled all sessions every 20 ms. | Exponential backoff. |

One change made things worse. To keep Raft ahead of a flood, the loop first took only 32 KiB of reports between Raft messages. Bulk commands
then starved the reports. The quantum is now 150 ms.

## Routine directives

Every refill was pushed, the store acknowledged it with a report, and that report's answer carried the next refill. These directives now travel
with the regular answers and reports. The same change batched prefetches, raised the gateways' interval from 20 to 50 ms, and removed the pings
between two reports.

| | Before | After |
|---|---|---|
| Network threads of one VM, cores | 1.24 | 0.40 to 0.67 |
| A hub, cores | 7.2, without prefetches | 5.9, with them |

The price is that a refill or a rebalancing recall takes up to a second. A prefetch takes 113 ms at the median, against 61 for a sale's borrow. In a
simulated day of real baskets that lasts 60 s, borrows rose from 0.87% to 0.99% with wrong records, and from 0.36% to 0.42% with exact
ones. This change is the suspect; the rise was not bisected.

## One command a batch, and one lease a store

Neither was built. At 1,800 stores, receiving reports, parsing their commands and answering them take 0.18 of a hub's 5.4 cores. With 18,000 idle
stores the same work takes about a fifth of a leader's loop. At peak every store has sums for every shard in each interval, so one lease would save no report.

## The distance to the roofline

| A hub at 1,800 stores and 60,000 sales a second | Cores | What limits it |
|---|---|---|
| Rebalancing passes | 0.98 | They visit stores, not sales. |
| Merging reports | 0.69 | 600,000 lines at the kernel's 70 ns would take 0.04. A report has only about 20 keys, and the figure includes refills and acknowledgements. |
| The rest of the ledger loops | 0.70 | Raft, borrows, and the 0.18 above |
| Network threads | 1.10 | System calls, wake-ups and TLS for small messages, and 29 MB/s of allowances |
| Archive loops | 0.45 | Each store uploads history and polls for allowances every second. |
| Merging allowance segments | 0.29 | Each node merges those of all shards. |
| Compacting history | 0.27 | One encoding, at 4.5 µs a sale |
| Collections and compilation | 0.38 | |
| Other background work | 0.3 | Fsyncs and snapshots |

The profiler saw 5.2 of the 5.4 cores. No single row reaches the goal of 3.

## 6,000 and 18,000 stores

6,000 stores imported their stock in 491 s with no lease lost. At the peak, the shards saturated. On the busiest VM, 70% of the ledger loops'
time was in `Borrows.serveBorrowers`, and 19% in merges. A scarce item has implicit slices, so each review of a waiting borrow visits every session three
times, and the number of such borrows grows with the stores too. One of those visits, a quarter of that time, is the search for routine recalls that
the change above added. Borrows bypass admission, so receipts do not help. The next step is an index of each scarce item's holders and pending recalls.

That run did not reach its audit: ten minutes after the last sale, 87% of the stores had never been seen both merged and archived. The cause was not
found. The shards kept writing snapshots, so the suspect is a backlog of rebalancing passes whose recalls kept adding events at every store.

No run with 18,000 stores finished. They had 4,000 or 16,000 items, and all lost leases. Emulated stores also omit a real store's probes of other
gateways when answers are late, which would add load at the worst moment.
