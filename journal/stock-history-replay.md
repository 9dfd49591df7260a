# A void or a correction replays the item's history

## Problem

Of 400 fault seeds, 9 ended with a balance or a store's record that differed from the simulation's model, and so did 4 earlier ones. The model
was right in all of them: it edits the mistaken operation and replays, which is what the manual promises. The store had three defects.

| Defect | Example |
|---|---|
| A void estimated `drawn` and the open finds from two minima | Delivery 10, sale 7, delivery 20, void of the first: `drawn` stayed 0 instead of 7. |
| A final find stayed final after its cause was undone | Record 20, write-off 20, 5 sold in hand, void: 20 instead of 15. A count of 0 and its correction did the same. |
| An open find depended on sums that no shard has | Find of 2 within the record, rebuild of the store, sales to -20, find of 3: 3 open units instead of 5. |

## Options

| Option | Result |
|---|---|
| Log the minima before each delivery and write-off (the earlier design) | Inexact: a minimum hides the later ones above it, and the void of a delivery lowers only those. |
| Keep only the suffix minima | Enough for `drawn` after one void. Voids of write-offs raise a suffix again, so nothing can be dropped. Not built. |
| Scan the event log at each void | Exact, but reads up to the whole retention period inside the state machine. Not built. |
| **Keep each item's editable operations, and summarize the sales between them** (`StockHistory`) | Exact, and bounded by 256 steps and the retention period. |

A step is a count, a delivery, a write-off or a find, with the sum and the lowest prefix sum of the sales and returns before it. A
correction, a void and a late import row each edit the list, and one function computes the sums again. The store, the salvage and the
rebuild share it. A sale still reads three columns, unless its item has an open find or was below zero before its last step.

The cost is memory for each delivery line within the retention period: three small objects, about 100 bytes by their layout. It was not
measured. The bound of 64 counts became one of 256 steps of any kind.

## Final finds

The earlier journal said that the store cannot know whether the hubs would still have answered `exhausted`. It need not know: a unit
is final only if it is beyond the balance *and* the record, so a unit that the repaired record covers is not final, whatever the answer.
The shard infers the booked finds of a report from its `found` sum, which a void lacks, so these units have a sum of their own, `coveredFound`.

Units beyond the repaired record stay final, although the repair may have raised the balance above them. That needs a record that is too low apart from the mistake,
and `/v1/recounts` lists it.

The logs do not decide the true stock there. Store 2 writes off its 20 units by mistake, store 1 sells 5 in hand from a record of 0, and store 2
voids the write-off. If the 5 units were unrecorded goods of store 1, the chain has 20. If they came from store 2 without a transfer, it has 15.
The ledger answers 20, and a history without the mistake 15. Store 2's next count corrects the second case.

## Open finds

The first guess was that all 13 seeds came from voids. After the replay, 4 still failed (700218, 700272, 600534, 600376), each at a find
late in the run. The design's `clamp(-lowest book at a find, 0, units found)` needs two sums that a rebuilt store does not get back.

Sending both would have added two sums to each report and record. But the formula existed only so that a correction could shift it in constant
time, and it contradicted the manual: with 2 open units and a lowest book of -10, a find of 5 that a record of 5 covered left the record at 5.
An open find is now the part of that find which the record does not cover, as the manual says. The book and the open finds are
then the whole state. The simulation's model has the same rule, unit by unit, and is as strict as before.

## Checks

`StockHistoryTest` compares the effects after each operation of 6,000 random histories with a model that retains everything. They have
voids, corrections, final finds, expiry and rebuilds. `StockReplayTest` now has final finds in its late import rows.
