# A count of 0 repays no backorder

## Problem

A chain sells 14 of 12 units, and backorders 2. Both stores count 0. Their gains are 14, of which 12 locate unlocated stock, so a ledger that only
adds creates 2 units and erases the debt. Release 0.3.0 had fixed that (bug-b9-count-repays-debt.md).

## No function of the stores' sums can do it

Store 1 logs a delivery of 10 and a sale of 10. Store 2 logs a sale of 5 in a cut, and a count of 0.

- **Store 2 is merged first.** Its 5 units were unrecorded goods. After its count, the shelves hold 10, and the balance must be 10, or store 1 could not sell
  what both stores have confirmed. It ends at 0.
- **Store 1's sale, and store 2's sale, are merged before the count.** The balance is -5, and a backorder is due within 60 s. The count must leave -5.

The logs, and so all their sums, are equal. Only the compensation differs, and no design makes that independent of the order.

## Options

| Option | Result |
|---|---|
| A gain up to 0 never creates stock | A function of sums, but the first history stays at 5 with every shelf counted. |
| Repay the debt, and show the backorder in a field of its own | After a delivery of 10, `on_hand` is 10 where 8 are free, and the chain can sell the customer's units. |
| Subtract a reserve that only a compensation can create | Chosen. |

`balance + reserved_for_backorders` is the function of sums, which `MergeOrderTest` checks, and the reserve never exceeds the compensated units.
A later loss releases it, as negative unlocated stock did in 0.3.0.

The same gain could hide a backlog's overrun before it is compensated: sell 24 of 18 in a cut, and count 0. The store reports the part of a gain that
raised a negative book to 0, so its book at that count is known, and with it the units that were missing then. The shard compensates and reserves
those, less the goods that remain after the merge.

A mistaken count, delivery or adjustment can cover such a gain at its merge. The shard therefore keeps the item's last cleared gain, with the *slack* by
which the balance covered it. Credits add to the slack, and corrections, voids and reversals subtract from it, so a later mistake and its correction cancel out.
What the slack no longer covers is reserved, and compensated unless it already is.

## What failed

- The first reserve fell only by losses. A count of 100 reserved 2, and its correction to 0 left a balance of -4 instead of -2. The reserve is now also bounded by
  what counts have created since.
- A later loss in the same backlog was claimed in addition to the covered overrun, which compensated 4 units where 3 were ever missing. It now lowers that overrun.
- Each count reserved the whole open debt, which a reserve leaves open, so two stores' counts reserved it twice. A seeded simulation showed it.
- While claims were deferred after a restore, a covered overrun was dropped, because another store might bring the units. It now waits like a claim.
- The reserve was first decided only at the gain's merge: sell 24 of 18, count 2, and correct to 0 compensated 4 units, where 0.3.0 had 6.
- The last cleared gain included the units that its own count had just reserved, so a correction reserved and compensated them again: -18 instead
  of -12 (`corrected_count_erases_debt.py`). It now holds only the part that met no settled unit.
- Excluding only the reserved units fixed that scenario, but a random comparison of corrected with direct counts (`BackorderReserveTest`) still
  differed in at least 30 of 500 histories. A count and a correction had two formulas for the backorders without a reserve, and the count's,
  debt less reserve, was too low after a delivery. Both now use `countUnreservedBackorders`.
- A loss that only released the reserve, or that negative unlocated stock absorbed, still used up its backlog's deliveries, so 2 covered sales were
  compensated (fault seed 600089). A claim now includes only what the loss has taken from the balance.
- Deriving the hidden overrun from the final balance alone would compensate sales of the counted goods.

## Limits

- The sums do not say at which count a find was open, so a backlog with finds can reserve less in one report than in several.
- Only an item's last cleared gain is evaluated again, so with two such counts after one mistake, the earlier one can still repay its part of a backorder.

