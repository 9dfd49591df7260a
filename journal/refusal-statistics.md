# Refusal statistics

## Problem

A cut-off store refused 82% of real baskets, and nothing showed it. Prometheus cannot scrape that store, a report sums only
accepted operations, and the archive holds no refusals.

## Where to count

None of the rejected options was built. Their costs are computed, for 1,800 stores and eight shards.

| Option | Result |
|---|---|
| In the report's sums, and so in the ledger | Exact and durable, but a sold-out flash sale would put its refusals into the shard's Raft log, and the ledger would need their expiry. Rejected. |
| In history blocks | Exact, but each query scans a day of the archive, and the block format changes. Rejected. |
| Deltas that the hubs add up | Needs a cursor at each hub, or a lost message is lost for good. Rejected. |
| Only at the store's leader | A failover or a power cut during a cut, which storms bring together, loses that cut's refusals. Rejected. |
| **Each replica counts what it applies, and the leader sends the whole summary every 10 s** | Idempotent, and it refills a restarted hub node. A hub node gets 22.5 messages a second, beside a shard's 3,600 reports. A restarted store node reads the rest from its event log. |

A sale costs a division and an increment. Items go into a Misra-Gries summary of 192 keys an hour, about 100 KB in all.

## Coverage of a cut

The first idea was to check the last baskets against the present slices. That is biased: most shelves hold a few units, so
the basket that took the last one would count as uncovered in a store with exact records. Each basket is instead checked when
it arrives, against the whole slices. That overstates a long cut, in which margins are not refilled. The check repeats the
sale's own look-ups, so only 100 baskets in 10 s get it.
