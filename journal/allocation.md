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
