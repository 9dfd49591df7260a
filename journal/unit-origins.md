# A sold unit keeps its origin

## Problem

A tester (a model) found three wrong compensations on real processes. Each gave a wrong answer to which units a store had sold in a cut.

| Script in `regressions/` | Cause |
|---|---|
| `replacement_moves_cut_sale.py` | A replacement is logged as a void and a sale, so an edit or a handover moved all of an order's units into or out of a backlog. |
| `restore_compensates_voided_order.py` | The void of an order did not record the order's mode, so a restored shard took it for the void of a connected sale. |
| `loss_compensates_voided_cut_sale.py` | A claim that includes a loss was capped by the gross spending, which includes voided sales and handovers. |

## Rule

A unit's *origin* is the operation that first sold it. A replacement keeps the origins of the oldest units, and is the origin only of its increase.
A void or a decrease takes units back from their origins, newest first. The store records the origins in the outcomes (`UnitOrigins`), and a report names
those before its range. The backlog sales, a restored shard's connected sums and the cap of a claim all read that one list, as they do for a plain sale.

## Options

None of the rejected options was built.

| Option | Result |
|---|---|
| Report only the net change of a replacement | The next void names the edit's position, so the cancellation of an edited cut order would leave its backlog sales. |
| One origin for each order, that of its first version | Wrong for a connected order that is increased in a cut. |
| Origins for each item | Chosen. At most 8 for an item, and they count toward the limit of open lines, which bounds a restart point. |
| Omit the kept units from the report | The handover of a blocked item in a cut would not be listed. They are reported with `is_kept` instead. |
| Cap a claim by the net sales alone | The overrun of a write-off would be neither debt nor shortfall. The cap keeps write-offs that no credit covers. |

The review of the cap found a fourth case: a voided sale's credit hid the void of a delivery in the same backlog, so the claim had no cap at all.
The report's revisions now reveal that void. `CutSalesTest` has all of these but the restore.

## A write-off is no sale

A backlog's claim took a write-off for a sale, so a store that sold nothing got a backorder. The first report of the bug needed a count, but
a write-off of 10 after another store's sale of 4 was enough. The claim is now capped by the net sales, and the write-offs that no credit covers are a
decrease, like a loss.

| Option | Result |
|---|---|
| Use `unsold`, which has write-offs and voids, less the voids of earlier sales | Enough for a heal, also from a store of 0.3.0, but a find offsets it. |
| Report the write-offs as a sum | Also built. A restored backlog nets days of deliveries, so only the gross sum bounds what write-offs can explain. |
| After a restore, take the write-offs out of the claim too | Rejected by reading: a returned compensation becomes debt only through a claim's spending, so it would have become shortfall. |
| Charge the units to other stores' backlog sales | Not built. Those are lifetime totals, so it would compensate sales that had their goods. |

`CutWriteOffTest` has a heal, a rebuild and three orders of a restore. 10 of its 11 histories failed before.

## Limits

- A rebuild derives an open order's origins from the history. If that has been pruned, they start at the oldest edit that remains.
- A history that a rebuild merges names no positions, so its voids lower the backlog sales whatever their origins were.
