# Sizing slices

Two goals pull apart. A flash sale may oversell 2% with a sixth of the stores cut off, so at most 12% of it may be out
in slices. An ordinary item must cover a six-hour cut, so as much as possible should be. The policy therefore has an
outlook per item: unknown, plentiful or scarce.

Scarcity needs a fast signal. A daily rate would call an item scarce only after it had sold 24 times its stock, so there
is a second sum over about a minute. It counts reports as well as units; otherwise one sale of a slow seller with 30
units would make it scarce, and recall it from every store.

## The long cut

The first `bench long-cut` (60 simulated stores at 0.33 sales/s, a hundredth of the peak rate) refused 2.03% of lines:
three times as many as a static even split. At that rate a store sells a typical item less than twice a day.

The rows below come from the ledger alone: import, a day of demand, then six hours of baskets against the slices, line
by line. "Seen" lines are of items that the store sold during the learned day. All figures are percentages of lines.

| Policy | 60 stores, 0.33/s: seen + unseen | 300 stores, 0.33/s | 30 stores, 3.3/s |
|---|---|---|---|
| Static even split | 0.80 | 1.71 | 0.316 |
| First version | 1.86 + 0.63 | 2.67 + 0.76 | 0.007 |
| Margin of 20 lines, no prior once demand is known, half of an import split at once | 0.23 + 0.28 | 0.50 + 0.64 | 0.005 |
| The same, with a prior of 3 lines for each selling store | 0.27 + 0.28 | 0.71 + 0.64 | 0.005 |
| Margin of 8 lines (chosen) | 0.10 + 0.28 | 0.15 + 0.64 | 0.006 |

- The first guess was that unseen items dominated. They did not: a store that sold one unit had a target of two, was
  refilled only below half of that, and so kept one.
- The second guess was that proportional shares starved small sellers. Smoothing them made it worse. The cause was the
  large margin: the first stores emptied the pool. Halving the margin fixed it.
- The unseen column gains only from the larger first share. What remains cannot be learned from a day at this rate; only
  an emptier pool would lower it, and the pool is what serves borrows and refills.
- 0.005 points in every row are the items with fewer units than stores, which no cut-off store holds.

So the goal of 0.1% is met from a tenth of the peak rate up, and missed at a hundredth.

## Real baskets

Everything above was tuned on stock that was far too easy, and now sizes only items that may be flash sales. On
[real baskets](real-baskets.md) it refused 97.6% of a cut-off store's baskets.

The options below are system properties (`tune.*`) at commits f33ea59 and 6c8857a. Each row is `bench baskets --simulated
--stores 30` on the real baskets, seed 1 unless it says otherwise. Figures are percentages of baskets, as tuning half /
held-out half. Borrows leave out what the ledger lacks. Hub work is grants + recalls in thousands, stocking included.

### Exclusive parts

With margins of up to 12 units, and wrong records loaded by `import stock`. No row changed the cut's refusals or the 49 oversold units by more than one.

| Policy | Borrows, exact records | Borrows, wrong records | Hub work, exact |
|---|---|---|---|
| The record alone | 0 / 0 | 25.5 / 26.6 | 9 + 19 |
| 4 units for each carrier, then the smallest first, up to the record | 0.28 / 0.20 | 1.10 / 1.11 | 37 + 43 |
| **5 units** | 0.49 / 0.31 | 0.85 / 0.94 | 46 + 50 |
| 6 units | 0.60 / 0.46 | 0.87 / 0.95 | 53 + 59 |
| 6 units, the rest in proportion to the record | 0.56 / 0.39 | 0.85 / 0.97 | 52 + 65 |
| The same, with recalls only below half of the plan, and not three quarters | 0.52 / 0.41 | 1.31 / 1.31 | 29 + 31 |
| The same, below seven eighths | 0.55 / 0.36 | | 111 + 124 |

The model had suggested six units and a proportional rest. Six misses the goal for exact records, because it takes units from
stores that do have them. The proportional rest gained nothing over the water-filling that margins need anyway.

On five new seeds the chosen policy borrowed 1.04% with wrong records, against a goal of 1% and the 0.7% of a model with instant rebalancing and no cut. With
no store cut it borrows 0.81%, so two thirds of the distance comes from the cut. Over seeds 1 to 3, recalling below five sixths of the plan lowered 0.94% to 0.88%,
and doubled the grants and recalls. The hubs are the bottleneck, so that was not taken.

### Margins

| Largest margin | Falsely refused in the cut, wrong records | Oversold units | Hub work |
|---|---|---|---|
| None | 25.9 / 25.1 | 6 | 10 + 5 |
| 4 units | 1.22 / 1.19 | 47 | 34 + 31 |
| **6 units** | 0.67 / 0.90 | 48 | 43 + 42 |
| 8 units | 0.71 / 0.89 | 49 | 46 + 47 |
| 12 units | 0.93 / 0.89 | 49 | 49 + 53 |

A larger cap is worse: the smallest slices then take the whole limit, and the others get none.

- **A wrong guess: large records need no margin.** A cut-off store's margin uses up the limit, so with exactly a third of the stores
  cut, a delivered flash sale stranded 11 of 2,000 units. Ending margins at a slice of 18 or 30 units would avoid that. But over
  three seeds it raised the first day's false refusals from 0.90% to 1.14% or 1.02%, and at 30 those of a second-day cut
  from 4.5% to 7.7%: large records run out too. It was dropped.
- **The order of deliveries mattered.** Stock that was delivered refused 1.3% where the same stock imported refused 0.8%. The stores
  that were stocked first kept their margins, because no later one was a quarter below its plan. A pass after a delivery or a
  count now fills every margin.
- **A record of 0 needs a count.** Without one the store does not carry the item and gets no margin: 21% falsely refused.

### Unlocated stock

The second day is cut. A static even split refuses 85.5 / 81.5, or 81.2 / 75.9 if it also hands out its remainder.

| Policy | Refused in the cut | Borrows | Hub work |
|---|---|---|---|
| Rationing every item, as the first release did | 95.3 / 94.7 | 85.7 / 87.1 | 291 + 94 |
| Nearly all handed out, 8 units for each one sold, and the old test for selling out | 88.4 / 87.7 | 72.8 / 75.6 | 511 + 967 |
| The new test | 67.1 / 64.7 | 53.2 / 55.9 | 476 + 1,042 |
| 16 units for each one sold | 71.1 / 68.9 | 61.3 / 63.7 | 509 + 1,234 |
| 4 | 64.7 / 61.7 | 45.9 / 49.3 | 438 + 817 |
| **2** | 63.5 / 60.2 | 41.4 / 45.6 | 385 + 596 |
| 1 | 64.9 / 60.8 | 40.0 / 45.1 | 350 + 516 |

The old test called an item scarce if the last minute's rate would sell it out within an hour. In a fast replay, or a run on staples,
that holds for thousands of items. The new one also requires the item to have a quarter of its shard's reports of such items, which
does not depend on the speed: with a day of 600 s in place of 60, the third row refused 67.3 / 64.6. Its harm is that five or more
simultaneous flash sales of imported items on one shard are not rationed. They then behave like an even split, which oversold
16.6% with a sixth of 180 stores cut, against 1.5% when rationed. Items stocked by adjustments keep the old test.

In a first-day cut no demand is known. The policy then refuses 65.6 / 62.4: less than the even split's 72.4 / 67.8, but more than the
63.6 / 58.2 of the benchmark's split with a remainder. That difference is not explained. Handing out nearly everything also has a price
when half of the stores are cut: they hold more than the limit, so connected stores falsely refused 0.5% to 0.7%, where rationing refused none.

## The cost of a pass

A plan needs all of an item's stores, so it cannot follow every sale. Items queue, and a tick visits 30,000 stores. In `StormMergeTest`
with 1,800 stores, a sweep of 8.1 million records took 4.2 to 5.3 s of CPU. A third of that was a look for recalls in flight at every store.
Looking only at stores above their plan, and reading each cell once, made it 1.7 to 2.2 s, or 7 ms a tick.

### Passes that follow the sales

At peak the passes always used their whole budget, for 125 visits a directive. The test after a sale compared the store with the largest
plan that it could have, so nearly every sale of a slow seller asked for a pass over all its stores, and a low store waited half a minute.

The rows replay 75 s of one shard's recorded sales at 1,800 stores, with stores that obey their directives. Times are CPU time on a busy machine, one run each.

| Design | ms a second | Visits a second | Recalls a second | At a hundredth of the rate, ms |
|---|---|---|---|---|
| Every pass visits all stores | 91 | The budget | 2,078 | 7 |
| The item keeps the levels of its last full pass, and a low store is served by its group of 24 to 48 (0e285c25) | 81 | 270,000 | 4,115 | |
| **Groups of 6 to 12 that double as needed; a release goes to the groups that wait for it** | 48 | 98,000 | 4,130 | 1 |

The first design served only half of the low stores. The second was a wrong guess: after a full pass had recalled units, the next pass had to be full
too, or the donor's group would have taken them back. At peak that pass found new low stores, and so on for ever. What remains is about 5 µs a directive, of
which a third creates the directive, and most of the rest waits for the cells and the sessions.

Groups cost little quality. With 200 simulated stores and generated baskets, the cut's refusals were identical, and borrows went from 0.19% to 0.20% with
exact records and from 0.70% to 0.74% with wrong ones. That includes the later delay of routine directives. An item with at most 48 stores is never
divided. Nor is one that few stores have sold but all hold a share of, so its pass still visits every store.

When many items sold out at once, each borrow and release also trimmed the item's margins, which visits and sorts all its stores outside any
budget. That took 77% of a shard's event loop. The trim is now part of a pass. The replay has no borrows and did not reproduce that overload, so the gain is unmeasured.
