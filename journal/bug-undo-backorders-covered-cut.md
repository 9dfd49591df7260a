# An undo backorders the covered sales of a cut

- **Found by** an independent tester, a model: `delivery_undo_compensates_earlier_cut.py`, `void_compensates_settled_cut_sale.py`,
  `late_undo_backorders_covered_sales.py` and `opposite_corrections_create_backorder.py`.
- **Symptom.** A void or a correction wrote a backorder for a cut that preceded the mistake, or that had its goods.
- **Cause.** Each store's sales in cuts were one lifetime total, which any undo could charge.
- **Fix.** The shard [keeps each backlog](reserve-of-sold-goods.md) with its balance, and compensates the overrun that it would have had without the mistake.
- **Test.** `SoldGoodsTest.anUndoCompensatesOnlyACutThatFollowedItsMistake`, and the oracle's `undo_spares_settled_cut`.
- **Cost.** An overrun of a backlog from before the upgrade, or older than 14 days, becomes shortfall.
