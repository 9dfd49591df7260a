# An undo and the history without the mistake

## Problem

A void of a delivery or a write-off, or the cancellation of an order, can end at another balance than its *twin*: the same history without the mistake.
The earlier comparison (`CountsAfterOversellTest`) had no write-offs, orders or finds, and only counts of 0.

## Method

The generator of `UndoTwinTest`, with finds in all three kinds: 3 stores, 4 to 10 operations, and 6,000 seeds of each kind. Sales in a cut ignore the slice, so
overruns are far more frequent than in a real chain. Twins in which a store accepted different requests are not compared.

| Mistake | Compared | Another sum of balance and reserve | Another reserve, after more compensations | Another reserve otherwise |
|---|---|---|---|---|
| Delivery | 5,647 | 0 | 10, which the undo itself wrote | 10 |
| Write-off | 5,388 | 0 | 44 | 1 |
| Order | 5,153 | 4 | 65 | 2 |

## Undecidable: a backorder that the mistake caused

The records are 5, 2 and 1. Store 1 writes off 4 by mistake, or takes an order of 4. Store 3 sells 6 in a cut, of which 2 are backordered, and counts 0. Store 1 voids.

1. Store 3 had only 3 unrecorded units, and 2 customers wait, as their notice says. The chain has 5 free units.
2. Store 3 had 5 unrecorded units, and nobody waits. The chain has 7, as in the twin.

No operation records a handover. The ledger answers 5, because the notice has been sent, and 7 would sell those customers' units again.
Only some of the histories with more compensations were read, so they can include the open defect below.

## Undecidable: what a store drew during an order

Two units are unlocated. Store 1 has a record of 7, takes an order of 7, and sells 2. The order is cancelled, and store 2 finds 1.

1. The 2 sold units were the unlocated ones, and the ordered goods were set aside. The find is new stock.
2. They came from the ordered goods. The find is one of the unlocated units, as in the twin.

The ledger takes the first, and lists store 2 for a recount.

## Open: a count that misses ordered goods

One of the 4 seeds of the previous section is decidable. Its book fell below 0 because a count missed the ordered goods, which draws nothing. Reduced: 2 units are
unlocated, store 1 has an order of 5 and counts 3, the order is cancelled, and store 2 finds 1. The balance is 5, and the twin's is 4.

The fix is to take `drawn` from the book plus `unfilled`. Reading the code showed three obstacles, and none of it was built:

- `StockHistory` merges consecutive fills into one step. The minimum needs each fill by itself, since a correction can change what each has filled.
- A pickup of an unfilled order hands over units that the count did not find, and so does draw them. A pickup is no step today, and `unfilled` outlasts it. Without
  that step, the fix would cancel finds wrongly in a case that is right today.
- A shard takes `drawn` for at least the negative book (`StockRecords.getDrawn`), and a rebuild derives its opening record from `drawn`.

## Open: the reserve after a void

The 20 differences of a delivery and the one of a write-off are wrong answers. Two were reduced to tests:

| History | Cause |
|---|---|
| A count agrees with the mistaken record, and another store receives goods before the void | A count without a difference is not reported, so the replay guesses the balance that it met from the present one. |
| The count that absorbs the void has closed an open find | A new count's `cleared` excludes the closed finds, but a revision does not name them. |

Of the 20, 18 have a find. The common cause is that `CountReplay` replays counts, and only estimates the settlements and finds between them. Recording the closed finds would be one more
case. An exact undo needs the item's merges as events, and a settlement that is a function of them.
