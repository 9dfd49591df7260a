# Periods for the adjustments of release 0.3.0

## Problem

The migration put all adjustments into the first period. A cut-off store counted 15 of a record of 10, the hubs added 20 and were migrated, and
the count's gain then located 5 of those 20: the balance was 30 instead of 35.

The feed has each adjustment's time, but that is not enough. If another store's count has located the 20 units, the unlocated stock before the adjustment
was 0, and not -20. A backlog's loss would wrongly be absorbed by those -20. So each period also needs its counts.

## What release 0.3.0 has kept

| Record | Has | Lacks |
|---|---|---|
| The feed | Adjustments and imports, with times | Counts that only located stock, and the items of an import |
| The last 65,536 counts and rows of a shard | The merge order, the unlocated stock before each, and corrections applied to their originals | Most times: the next operation on the item clears one |
| The table `count-effects` | Every count that changed a record, with the store's time | Import rows, and which counts were corrections |

An earlier entry considered only the first two. `Version3Periods` uses the recent counts if they reach back to the last stock import, and the effects
otherwise. It does not mix them, because a corrected row would be in both. A recent count belongs before the adjustments whose sum explains the unlocated stock
at the next one. Times decide only between equal sums, or if the old rules leave no sum that matches.

The opening unlocated stock is derived backward from the present one, so no balance changes. The migration asserts that for each item.

## Checks

Three scenarios run 0.3.0 and migrate it: `backlog_count_precedes_migrated_adjustment.py`, `backlog_count_precedes_located_adjustment.py` with
seven orders of counts, rows and adjustments, and `backlog_count_precedes_many_counts.py`, which overflows the recent counts.
`MigratedStockTest.aGainDoesNotEndAMigratedLaunch` stamped its gain before the migrated adjustments, where a gain does end a launch. It now follows them.

The time that the conversion adds to a large migration was not measured. It reads the feed once, and at most one record for each count of an adjusted item.

## What no record decides

An adjustment stays in the first period if the counts after it are unknown, since a period without them can turn a right balance into a wrong one:

- Release 0.2.0 recorded no count that only located stock. The stores' archives have those counts, but the migration of a shard does not read them.
- A stock import followed the adjustment, and its rows have left the recent counts. The feed has only a hash of them.
