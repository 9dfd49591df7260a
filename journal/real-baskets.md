# Real baskets and real shelves

The benchmarks of 4a6757b reported no false refusal at peak, and 0.004% of lines in a long cut. Their stock was a week of
demand at a hundred times a real store's rate, so no item was ever short, and they counted lines where a shopper notices
baskets. `bench baskets` replays 51,147 real baskets (84.51°'s Complete Journey 2.0) from shelves of a few units an item.

## The figures of 4a6757b

The scenario was compiled against that commit's nodes, without counts and `goods_in_hand`, which they lack. Shares of
baskets; 30 simulated stores; a day replayed in 60 s; the mean of seeds 101 to 105. No run had an error or oversold a unit.

| Stock | Refused in the cut | Tuning, held-out half | Even split | With its remainders | Connected stores borrow | Hub work, two days |
|---|---|---|---|---|---|---|
| Delivered, exact records | 97.6% | 97.8%, 97.4% | 70.3% | 61.2% | 84.7% | 983,000 |
| The same, after a run on staples | 97.5% | 97.7%, 97.4% | 72% | 64% | 85% | 1,001,000 |
| Delivered, wrong records | 97.7% | 97.9%, 97.5% | 70.1% | 61.3% | 85.0% | 980,000 |
| Imported chain-wide, day 1 cut | 86.7% | 87.9%, 85.3% | 70.3% | 61.2% | 74.8% | 1,113,000 |
| Imported chain-wide, day 2 cut | 95.2% | 95.6%, 94.8% | 83.7% | 78.8% | 86.7% | 1,064,000 |

With exact records every refusal was false, and with wrong ones all but 0.1% of baskets. Single runs, with seed 101:

- On real processes, with 8 stores and deliveries: 95.1% refused, 77.6% borrowed, and an even split refused 58.0%.
- 1,800 simulated stores, with deliveries and wrong records: 97.6% refused, 86.0% borrowed, and an even split refused 66.6%.
  At 26a4764, where slices follow the goods, 0.21% were refused and 1.07% borrowed.
- The last row at 3,600 s a day: 83.5% refused. The speed of the replay changes that policy's result, so it is an option.

## The scenario's choices

| Question | Options and figures | Choice |
|---|---|---|
| Which even split? | Rounded down, it refuses 70.3%, because most items have fewer units than there are stores. With the remainders distributed, 61.2%. | Report both. The second is the harder one to beat. |
| A wrong record of 0, when stock is delivered | At first the store booked nothing. It then did not carry the item and got no margin: with slices that follow the goods, 21% of baskets were falsely refused at 30 stores and 23% at 1,800. With a count of 0 it is 0.95%, and with the stock import 0.94% (30 stores, seed 101). | The count, so that both sources give the same records. **A chain that omits such records gets the 21%.** |
| 1,800 stores from 30 | | Copies with shuffled baskets. A copy stays in its original's half, or the held-out half would contain the tuning baskets. Every item then has 60 carriers or more, which is easier than a real chain's long tail. |
| Speed | A day of 30 simulated stores takes about 30 s. In a profile, 84% of the samples are in the nodes' own event loops. | `--days 1`, and no check is skipped. |

## The generator

Basket sizes are not log-normal, so the generator interpolates measured quantiles. The first version let any earlier line of a
store repeat, and had a longer tail: 46,258 items against the real 40,349, of which 56% sold once at a store against 61%.
With a shorter tail, and repeats drawn from a store's first 3,000 lines, both are within 5%.

On one build and seed, with wrong records, generated and real baskets gave 0.76% and 0.95% falsely refused in the cut, 1.5% and
1.0% of in-stock borrows, and 65% and 70% for the even split. So judge goals on real baskets.

## Shelves in the other scenarios

Customers must buy only what is on the shelf, so every generator needs the shelves. Reading them from the hubs would be 67
million rows at full size. They are computed instead, from the run's length and no seed, in 4.5 s for 1,800 stores (18 s
in the first version, which built a list for each store), and `report` refuses steps that computed different stock.
In 2,400 sales, empty shelves remove 1.3% of the lines.

| Wrong guess | Evidence | Fix |
|---|---|---|
| A storm's load can assume full shelves, since the backlog leaves a third of them | After a backlog of 100,000, 8.5% of the recovering store's sales counted as false refusals | The backlog saves its shelves and points for the load: 0.3% |
| `slice_ratio` can compare raw slices | 1.163 with flapping links, and 1.164 with none: shelves empty faster at larger stores | Divide each group's slices by its stock records |

Points remain inexact across processes: a generator does not see what other generators or earlier runs redeemed. Such a
redemption is refused as `exhausted`, and is reported apart from false refusals: 0.15% of sales in a short third run on one chain.

## What batched directives and group passes cost

Routine directives now ride on the next answer, and rebalancing works by groups of stores. Both save the hubs' CPU, and more baskets
borrow. The share of connected baskets that borrowed, in percent:

| | 99ffae4, seeds 301 to 305 | Afterwards, seeds 401 to 405 |
|---|---|---|
| Exact records: the day of the cut; the next day | 0.35; 2.1 | 0.39; 2.9 |
| Wrong records | 1.04; 2.6 | 1.28; 3.5 |

The first column is the manual's at that commit, and was not run again. The seeds explain part of the difference: seed 401 with wrong records gave 1.24
at 99ffae4, and 1.36 afterwards. With `--day-s 600` both gave 1.24. So on the first day, the cost comes from a directive's round trip of a second, which is
12 minutes of a day that is replayed in 60 s. The second day was not compared in that way.

Not repeated after those changes: two runs on real processes with a real partition (0 refused and 0.38 borrowed with exact records; 0.95 and 1.05 with wrong
ones), and chain-wide stock replayed in one second (connected stores refused 9.6%, and cut-off ones 60.7%).
