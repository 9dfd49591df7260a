# Counts freed or hid units, so connected stores oversold

**Found by** three testers (models) on real processes, and by the stock oracle. [The design](provisional-losses.md) has the rule, its figures and its costs.

| Trigger | Cause | Fix | Test: a history of `StockOracleTest`, unless it is named |
|---|---|---|---|
| A transfer, a delivery or a void of 0.4.0 covers a sale beyond the record; another store counts a loss | Any draw absorbed the loss | The loss is provisional | `transfer_ends_handover`, `voided_sale_hides_counted_loss.py` |
| A count finds an order short; another store counts a loss | The missing units counted as a sale | The same | `short_order_hides_no_loss` |
| A hub adjustment adds reserved goods | The reserve absorbed losses beside unlocated stock | The same | `reserve_remedy_hides_later_loss.py` |
| A handover is counted in a cut, or before the unlocated stock | The loss was booked, and the gain reserved | The seller's count returns the loss | `holder_counts_in_cut`, `holder_counts_before_unlocated_stock` |
| A seller counts before the holder of unlocated goods, or has also sold some in hand | Its whole gain located them | Only the part that no customer awaits does | `seller_counts_before_unlocated_stock`, `sale_in_hand_frees_no_backorder` |
| A mistake and its undo are in one cut | The sum was taken for a salvage's, and lowered all earlier backlogs | Only a final report is a salvage | `undo_within_cut_spares_earlier_cut`, `undo_within_cut_frees_no_reserve` |
| A later cut has a count, a delivery and a sale | It released an earlier backorder | Backorders are never released | `later_cut_frees_no_backorder` |
| A reversal precedes a correction | The replay dropped a reversal with the first entry's stamp | It is included | `reversal_precedes_correction` |
| A voided sale is followed by a real gain | The store still reports its depth | It counts as sold in hand | `SoldGoodsTest.aVoidedSaleReservesNoLaterGain` |
| A find is voided and sold again in a cut | The void's credit offset the sale | It does not | `voided_find_is_resold` |
| A cut undoes an earlier mistake | That counted as its debit | It does not | `undo_in_cut_is_no_sale` |
| A refunded sale is voided; a loss's shortfall precedes the seller's count | Both freed a waiting customer's units | The void ends the refund; only an undo's shortfall is freed | The testers' scripts only |
| A store of 0.4.0 sells in hand beyond its record | It reports no flag, so the units were reserved | Covered draws of such a store count as in hand | The testers' scripts only |
| A reversal lowers the balance by more than it has recalled | Only a negative balance opened a claim | Any deficit does | `ChainSimulationTest.membersSurviveFaults`, seed 2 |
