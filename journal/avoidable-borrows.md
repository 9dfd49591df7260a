# Avoidable borrows

## Problem

In a storm, the stores that were never cut off had a p99 of 93 to 98 ms in their worst 5 s. A borrow takes about that long, so it is the p99 of
any window in which over 1% of the sales borrow.

## What the borrows were

A temporary log line had each waiting sale's keys, slices, stock records, wait and answer. The table counts all borrows, with the warm-up and a few repeated requests, with seed 1.
`peak` ran 10 stores for 60 s on virtual time. `storm` ran 10 real stores, 4 of them cut off, at a load average of 80 on 32 cores, so its waits are
too long, and so is its number of late prefetches. `baskets` had 30 simulated stores and the real baskets, for the first day.

| Cause | `peak` | `storm` | `baskets`, exact records | `baskets`, wrong records |
|---|---|---|---|---|
| Own goods, with fewer than 5 lines exclusive | **323** | **79**, and 2 that timed out | 32 | 34 |
| Own goods, in a line of more than 5 units | 0 | 0 | 22 | 14 |
| More than the record | 0 | 0 | 0 | 69 |
| A scarce item, which is on no shelf | 5 | 3 | | |
| Stock, and then refused | 0 | 0 | 0 | 334 |
| Points above the prefetch's 5,000 | 1 | 1 | | |
| Points of a late prefetch, during the merge | | 7 | | |
| Points at a store whose backlog was not merged | | 7, and 1 that timed out | | |
| A return or a gift card | 0 | | | |

So the guess was right, and had one cause. Exclusive parts rose from the smallest up, to 5 lines for each carrier, whatever its record. Two stores with
records of 1 and 5 got 3 each, and a line of 4 at the second needed a recall from the first. That is worst in a small chain, whose slow sellers have two
or three carriers. With many carriers, the large records pay for the margins, and the level is near 13 units.

## Options

Figures are percentages of the sales of the measured window. Those of `baskets` leave out what the ledger lacks.

| Exclusive before any other unit | `peak` | `baskets`, exact | `baskets`, wrong |
|---|---|---|---|
| Nothing, as before | 1.96 | 0.43 | 0.97 |
| 5 lines of own goods | 0.05 | 0.28 | 2.28 |
| The same, and 1 line for every carrier | 0.33 | 0.31 | 1.11 |
| The same, and 2 lines | | | 0.99 |
| 5 and 1 lines, then margins of 6 lines | | | 1.09 |
| 8 and 1 lines | | 0.22 | 1.45 |
| **5 lines of own goods while the records are exact, and otherwise nothing** | **0.06** | **0.33** | **0.97** |

The first guess was that one fixed order would be better for both kinds of records. None is: with wrong records, the first unit of a store with a record of 0
is sold far more often than another store's fifth. So the shard learns which kind it has, from the sales that empty a record. With wrong records it never
changes its order, and that run was identical, down to the number of grants. **The gain is therefore one of chains with exact records.**

On the real baskets, own goods first saves 0.14 points with exact records, and costs 1.3 when 60% are wrong. They break even at about a tenth of that
share of errors, which gave the thresholds; no run in between was made.

Dropping the exclusive margins altogether for exact records would also remove the second row of causes, and most of the hubs' recalls. It was not chosen. A wrong
estimate would then make a quarter of the baskets borrow instead of 2%, and each change of the estimate would move nearly half of all slices. Now it queues passes
only for the items whose level is at most 5 lines.

Afterwards `peak` had 22 borrows in place of 329: the 5 scarce items, the one large redemption, and 16 of own goods, of which 10 came in the first 3 s. The p99 went from 89 ms to 2
in virtual time. `bench flash-sale --simulated --stores 30` printed the same figures as before. With 68 stores on real machines, only 0.04 to 0.17% of the
connected stores' sales borrowed before this change, so it is a gain of small chains.

The same `storm` then had 13 borrows in place of 103, and 0.07% of the connected stores' sales borrowed during the merge, in place of 0.79%. **Its p99 was not measured on a quiet machine:**
on the shared one, covered sales alone had a p99 of 154 ms in that run.

## Empty shelves in a storm

In one `bench hub` of 1,800 emulated stores, 4.5% of the sales borrowed during the storm, against 0.03% before the cut. Its shelves held 1.5 times 197 s of demand, but generating the backlogs took 192 s,
so the stores had sold for 270 s at the heal. That run has no trace. These have: `bench hub --stores 120 --shards 1 --load-divisor 8 --seed 1 --warmup-s 8 --duration-s 4`, one run each on the shared machine.

| Shelves | Policy | Borrows in the storm, of its sales | Borrows of items in the whole run |
|---|---|---|---|
| For 132 s, as usual | As released | 13 of 4,786 | 9 |
| For 12 s | As released | 147 of 4,873 | 151 |
| For 12 s | No exclusive margins for exact records | 10 of 3,483, in a shorter storm | 7 |

A sold-out store still takes its margin of 5 lines from the stores that have goods. Those then need a refill every few sales, and no pass runs during a storm. The last row
is a three-line prototype that removes the cause. It is not released, because of the risks above, and because its first passes were never run at 1,800 stores. **It is the option to build next.**

## A borrow's hops

The network is 20 ms to every hub and 25 ms between hubs. [The path](borrow-latency.md) was already at its limit, and is unchanged. The hops are computed from it; only the totals were measured.

| Hop, ms | From the pool | With a recall |
|---|---|---|
| Store to gateway, and on to the shard's leader | 10 + 12.5 | 10 + 12.5 |
| Leader to a follower, which commits and sends the directive to a store | 12.5 + 10 | 12.5 + 10 |
| The holder's release and the grant take those hops again | | 45 |
| The network's limit; with the leader in the store's hub | 45; 32.5 | 90; 65 |
| The median of `peak` on virtual time, with its fsyncs and a mix of leaders | 40, one sale | 89 |
| The median of `storm` before the heal, on the shared machine | | 108 |

## Redemptions before the merge

[The option to build next](redemptions-in-a-storm.md#redeeming-before-the-merge-not-built) was to merge while the store is still partitioned. In two storms, ten distinct redemptions waited for their
store's merge. **Every one exceeded the store's slice, and nine the cap of an allowance:** the generator also spends points that the member had earned in the cut. A partitioned store refuses those at once, which is why 2.8% of
its sales are refused. A longer partition would have turned each wait into a false refusal, so it was not built. It would help a till that offers only the `slice` of a cut-off store.

Such a redemption needs the merge, so only the time from the start of the epoch to the first grant can shrink. The store's part of that was
[the first report's scan](reconnection.md#the-allowance-table-and-the-tail). The rest is the shard's queue, of about ten merges. Redemptions are 3% of the sales, so they set a
window's p99 once that time exceeds 1.7 s.
