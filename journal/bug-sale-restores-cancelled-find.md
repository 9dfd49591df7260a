# A sale restores a cancelled find

- **Found by** the history checker (`WHOLE_STOCK_IS_SELLABLE_ONCE`), and by an independent tester, a model: `voided_sale_creates_stock.py`,
  `transfer_after_sale_creates_stock.py` and `voided_sale_blocks_write_off.py`.
- **Symptom.** A connected chain that showed 17 units sold 19. A sale and its void added 5 units, and blocked another store's write-off.
- **Cause.** Only unlocated stock that no store had *drawn* cancelled an open find, and `drawn` was the running minimum of each book. A sale below
  a record raised it and restored the find, and neither a void nor a transfer lowered it.
- **Fix.** The balance no longer depends on `drawn`: unlocated stock cancels open finds, at most down to a balance of 0. `drawn` only limits write-offs
  and selects recounts, and the shard lowers it by a void unless a credit has come between.
- **Test.** `CancelledFindTest`. `UndoTwinTest.aCountThatMissesOrderedGoodsDrawsNoUnlocatedStock` is no longer expected to fail.
- **Cost.** A find of unrecorded goods in a cut is withheld from the balance if the item has unlocated stock that is already sold: at most
  `found_limit` for each store, until the counts. The finder is listed. Its own count had the same effect before.

## No function of the sums is exact

Forty units are unlocated. Store 1 finds 3 in a cut and receives 20, and store 2 sells 40.

1. The sale is first. It took all 40 units, the find is new stock, and the balance is 20.
2. The find is merged first, and is 3 of the 40. The chain shows 57, the sale must lower that by 40, and the balance is 17.

| Option | Result |
|---|---|
| Voids and transfers lower `drawn` | Fixes the three scripts, but not the checker's case, which has neither. |
| A cancellation is permanent from its merge, or from the next connected sale | By reasoning, exact in both histories. But the balance then depends on the merge order, so a restore changes it, and an undo does not end like its twin. |
| Ignore `drawn` | A find after a sell-out would take the balance below 0, and the cut's other sales would get a backorder. |
| Ignore `drawn`, and stop at 0 | Chosen. It answers 17 in both, which errs low. |

Three tests changed. `RestoredCountTest.anUnmergedFindOfASoldOutItemIsWithheldUntilTheCounts` is history 1: it expects 17, and 20 after the counts.
`CountCorrectionTest.anUpwardCorrectionRestoresAFindAsFarAsItLocatesTheUnlocatedStock` expected the restored find. The twins of `runHistoryWithFinds`
required every sale to be accepted; a refused one is now logged as an overdraft, so both twins still have the same sales.
