# When a count frees its reserve

## Problem

[Provisional losses](provisional-losses.md#why-the-freeing-rules-stay) kept three rules by which a seller's count frees up to the found limit, although its sale had no `goods_in_hand`.
Of 4,200 histories of [the oracle](stock-oracle.md), 22 oversold while connected and 192 erred high. The goal was none, with the testers' scripts unchanged.

## Both cannot hold

Each row is one sequence of requests, so the ledger gives one answer. In the script's history the customer left with unrecorded goods. In the oracle's, the customer waits, and the script's balance sells those units again.

| Script | Requests | It requires | With a waiting customer | The oracle's history |
|---|---|---|---|---|
| `count_during_hub_loss_loses_stock` | A record of 18. In a cut: sell 24, count 0, receive 10. | 10, and no compensation | 4 | `ended_overrun_stays_reserved` |
| `late_undo_backorders_covered_sales` | Store 1 books 10 by mistake. Store 2 sells 10, counts 0, receives 100 and sells 20. The undo. | 80, and no reserve | 70 | `delivery_frees_no_undone_sale`, without the 20 |
| `opposite_corrections_create_backorder` | The same, with the undo before the count | 80, and no reserve | 70 | Likewise |
| `count_after_overrun_loses_stock` | A record of 18. In a cut: sell 24, count 14. | 14; or 8 with a compensation of 6 | 8, if the 14 arrived unbooked | `unbooked_goods_end_no_overrun` |

The missing fact has a field, `goods_in_hand`, which these scripts do not send. With it, their histories would need no such rule.
Only the last script has an answer that fits both. It needs a compensation for a backlog that leaves no deficit, which was not built: the first script needs the same release anyway.

## Options

`bin/stock-oracle 60 7000 0`, without the variants of outcomes 6 and 7. These seeds were also used to find the causes. Each row has the stricter judge below.

| Rules | 1 | 2 | 3 | Ever too high | The four scripts |
|---|---|---|---|---|---|
| Before | 22 | 5 | 0 | 192 | Pass |
| [Voided sales](bug-repeated-sale-loses-flag.md) and the first four [replay fixes](bug-undo-replay-meets-stale-state.md) | 19 | 5 | 0 | 183 | Not run |
| That, and only "a surplus shows unrecorded goods" | 6 | 3 | 1 | 69 | Not run |
| That, and no freeing rule: 136 lines less | 3 | 3 | 1 | 20 | The second and third fail. So do the unit tests of the other two. |
| **Chosen:** the scripts' class only | 7 | 3 | 1 | 41 | Pass |

Without any freeing rule the ledger errs low in the scripts' histories, with no false compensation, and lists the item after a stocktake. It is the simpler design, and the safer one. It lost only because the scripts are required.
To adopt it, delete `KIND_COUNT` with its uses in `RecentMerges`, and `Item.UNDONE`.

With the variants, the chosen rules fail outcomes 4 to 7 in 74, 6, 30 and 0 histories, against 175, 31, 53 and 0. Fourteen end wrong without a listing, against 39.

## Design

One release remains, in `RecentMerges.releaseUnits`. It needs all of these, and lists the seller for a recount:

- The chain lacked the units, by the seller's backlog or by an undo, and no backorder names them.
- No record had any goods at that count, so no store can have handed them over.
- A delivery to that seller, or the surplus of that count, has ended the deficit. An undo of either takes the release back, and the overrun is then compensated.

A backlog's sums do not show whether its delivery preceded its count, so `sale; delivery; count` is released like the first script.

## What remains

All of outcomes 1 to 3 were shrunk. Each has a twin with the same requests.

| Kind | The oracle's history | The twin | Errs |
|---|---|---|---|
| The release above | The customer waits | The scripts' | High, within the found limit; listed until the seller's next count |
| A find while a sale without the flag is open (`find_hides_no_overrun`, `find_takes_no_awaited_goods`) | The finder's customer took the goods that the other awaits | The first customer has those, and the find is unrecorded, as `finds_reuse_unlocated` has it | High, within the found limit; listed until the finder's next count. It can hide a cut's overrun. |
| A mistake empties the balance, so a find is final, and is then undone | The goods were unlocated or awaited | They were unrecorded | High, likewise |
| A false flag is found, voided and counted | The goods never existed | They were stolen, which raises the found limit | One more find is accepted |
| A provisional loss precedes a cut's sale | It was a handover | It was a theft | Low, with a backorder for a covered sale: the one failure of outcome 3 |
| A seller's count locates unlocated units, and a loss follows | They are still in the warehouse, and the loss was the handover or a voided sale | The seller had them, and the loss is a theft | Low, and **not listed**: in the twin every record is right and nothing is open. The units return as a gain when a store counts them. |

## What failed

- A cut's sale without the flag was made to restore no cancelled find, like a connected one. That removes the finds' failures of outcome 2 by reasoning, but the balance then depends on the order of two heals: `MergeOrderTest` failed in 5 of its blocks.
- A count was made to take back a find that had drawn nothing. It changed no figure above, so it was dropped.
- Deleting the surplus rule failed `LateSalvageTest`, where it had hidden a bug: a salvaged sale in hand lost its flag if a merged count followed it. That count's revision now has the flag.
- The located units of a count without an entry were first always taken from its revision. Overlapping corrections then differed from their twins (`CountCorrectionTest`).

## The reviewers' objections

| Objection | Now |
|---|---|
| The judge's allowance never shrinks | A stocktake of a connected chain without a warehouse ends those for thefts and false flags, except for the units that customers await. The earlier rules have the same figures under both judges. |
| A `<` history may fail any of outcomes 4 to 7 | It states its exact deficit, may fail only outcome 4, and must be listed if it ends wrong. |
| The checkers trust `uncovered_lines` | The oracle bounds them by the physically free units. The simulation's model and the history checker, which have node faults, still bound them only by the record. |
| A count frees an undo's shortfall, against outcome 5 | Only the seller's later delivery does, as the third script requires. |
| A case of `MergeOrderTest` depends on the order | Unchanged. The holder's loss is a certain handover before the seller's delivery, and provisional after it. |

## Changed tests

| Test | Change |
|---|---|
| `SoldGoodsTest.aVoidedSaleReservesNoLaterGain` | The gain is reserved until the holder's loss. Its requests are those of `returned_handover_is_no_gain`, where freeing oversells. |
| `SoldGoodsTest.aCountFreesTheShortfallOfAnUndo…` | It expects the same release, but after the seller's delivery, and none in two other cases. |
| `count_in_backlog_with_idle_store` | It keeps its 20 with the flag. Without, it is 18, since store 2's goods can serve that customer. |
| `unbooked_goods_serve_no_earlier_sale`, `undone_delivery_frees_no_sale` | They pass, and are no longer marked. `ended_overrun_stays_reserved` now has the script's quantities. |

Not attempted: the oracle across a restore, a salvage or an upgrade.

The figures precede [the second change of voided flags](bug-repeated-sale-loses-flag.md) and [the fix of ended overruns](bug-undo-compensates-ended-overrun.md). On new seeds (`bin/stock-oracle 40 8100000 0`), 7, 2 and 0 of 2,800 histories broke outcomes 1 to 3, and 28 were too high.

A tester (a model) then found `salvaged_count_frees_later_reserve.py`. Its likely cause is that a salvaged loss meets the present reserve, and is taken for the handover of a sale that followed it. No fix was attempted.
