# A restore compensates no connected sale for a loss

## Problem

Store 1 has 10 units, store 2 sells 7 while connected, and store 1 counts 0. That is a shortfall of 7. After a restore from before the sale, it is part
of a backlog. If the loss was merged first, the sale looked like an overrun, and 7 customers got a backorder.

## Options

| Option | Result |
|---|---|
| Claim no sale that the lost hubs had acknowledged | Loses the compensations of real overruns that the restore has lost. |
| Let losses explain the overrun first | Needs nothing from the stores, but an old loss of 5 hides 5 units of a real overrun. |
| Claim no connected sale | A grant that the restored shard repeats would stay uncompensated. |
| Stores report their connected sales, and losses explain only what no sale of a cut does | Chosen. The others were rejected by reasoning. |

A store adds `connectedSpent` only to a backlog for a shard that has been restored, so regular reports do not grow. `RestoredBacklogs` sums each
item's other backlog sales and its decreases until the last claim is closed. The shortfall is `clamp(overrun - sales in a cut, 0, decreases)`.

## Limits

At first a salvage's sales, and those of an earlier cut that was covered then, could be compensated. Both now count as `settledSpent`: the history
has each operation's mode, and a store records the position at which its last finished recovery began. A store of 0.3.0 is upgraded before it
resets, and its log has the modes, so its connected sales were never affected.

What remains is an earlier cut whose store kept no [copies](returned-compensations.md), because it ran 0.3.0 or lost its nodes. Store 2 sells 7
of 10 units in a cut, and store 1 counts 0 in another. If the lost hubs merged the sale first, they found a shortfall; if the count, they
compensated 7. Both stores log the same operations, and their clocks do not order two merges. The restored hubs compensate.

## A second restore

A store took the end of its recovery for the end of its claims. But a restored shard defers claims, and lets the store connect. A second restore of the same state
then counted that cut as settled, and a loss turned its overrun into shortfall. That needed no lossy restore: a missing store and a repository that is down suffice
(`RepeatedRestoreTest`).

| Option | Verdict |
|---|---|
| A store with a deferred claim marks nothing as settled | Not enough: its cut can look covered until another store's backlog arrives. |
| Never mark a restored epoch as settled | A cut that the first restore found covered would be compensated by the second. |
| **The shard says so** | Chosen. Replies have `defers_settlement` until all claims of the restore are closed. Then one directive, behind the copies, has the store's settled position. |

## Wrong guess

The first version read `Outcome.partitioned_shards`, which only credits set, so every sale looked connected. `anEarlierLossHidesNoOverrunOfACut` failed on that.
