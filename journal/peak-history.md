# The peak behind the oversell limit, after an undo

## Problem

The default `oversell_limit` is a third of the peak balance, and the shard kept only that maximum. With a peak of 300 and a balance of 100, a
mistyped delivery of 2,400 and its void left a limit of 34 instead of 100, and a write-off of 90 and its void left 70. Corrections of counts and
reversals of adjustments had the same effect. A maximum has no inverse, and a report did not name the operation that it undid.

## Options

Only the last was built. The sizes are computed for 400,000 items and 1,800 stores, and not measured.

| Option | Result |
|---|---|
| One slot for the peak before the last or the largest credit | Wrong after the next delivery or a second mistake. |
| Cap the peak at the balance plus the week's sales | A function of sums, but an undone mistake raises the limit of a fast seller. |
| Each store reports its own peak | Exact and additive, but the sum of peaks exceeds the peak of the sum, which weakens the oversell bound. |
| Attribute a void to the store's latest credits | Needs no new field, but a real delivery after the mistake then counts from the mistake's time, which is too high. |
| Write every change to the record file | Exact without a bound, but each delivery line would be stored permanently. |
| **The store names the position, and the shard keeps 24 steps for each item** | At most 1.6 kB an item, or 640 MB over all shards. A sum with only sales touches no step. |

A void or a correction logs `BookRevision`s: the original's position, and that of the count which absorbs the change. A step is one report's
change of the item other than sales, with the highest balance until the next step. A revision shifts the peaks from its step on.

The latest 12 steps are kept because most mistakes are undone soon, and the largest 12 because their undo matters most. The undo of an evicted step is a new
change, as every undo was before. So is one that the hubs derive from a history, in a salvage or a rebuild.

## Wrong guess

The first version added a reversal's whole effect on the balance to the adjustment's step. `PeakBalanceTest` compares 200 random histories with and
without mistakes, and its second one ended at 3,098 instead of 3,130. A later count's gain had only located the mistaken units, and the reversal makes it new
stock at the count's time. Each step now has its counted difference and the unlocated stock before it, and a revision carries the change of that stock forward.

## Changed test

`CountCorrectionTest.aCorrectionLowersThePeakByItsDecrease` asserted the wrong limit of 10. It is now `aCorrectionRestoresTheEarlierPeak`, with 100.
