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

## Limits

- A write-off in a cut still counts like a sale in its backlog's claim (`known_issues/loss_compensates_cut_write_off.py`). A report has no sum of
  write-offs. With one, the claim could take them as a decrease, which becomes shortfall.
- A rebuild derives an open order's origins from the history. If that has been pruned, they start at the oldest edit that remains.
- A history that a rebuild merges names no positions, so its voids lower the backlog sales whatever their origins were.
