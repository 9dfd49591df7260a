# A sale restores a cancelled find

- **Found by** the history checker (`WHOLE_STOCK_IS_SELLABLE_ONCE`), and by an independent tester, a model: `voided_sale_creates_stock.py`,
  `transfer_after_sale_creates_stock.py` and `voided_sale_blocks_write_off.py`.
- **Symptom.** A connected chain that showed 17 units sold 19. A sale and its void added 5 units, and blocked another store's write-off.
- **Cause.** Only unlocated stock that no store had *drawn* cancelled an open find, and `drawn` was the running minimum of each book. A sale below
  a record raised it and restored the find, and neither a void nor a transfer lowered it.
- **Fix.** What connected stores draw while a find is open no longer counts as drawn (`ItemSums.addGrantedDrawn`), unless a later find would take the balance
  below 0. The shard also lowers a store's `drawn` by a void, unless a credit has come between.
- **Test.** `CancelledFindTest`, and the simulation's `SellOutCheck`.
- **Cost.** A row has 8 more bytes. The cancelled finds depend on whether a sale was merged as a backlog, so a lossy restore can raise the balance by them.
  The simulation's model cannot know the shard's `drawn`: it bounds the cancelled finds, and requires that no connected sale changes them.

## No function of the sums is exact

Forty units are unlocated. Store 1 finds 3 in a cut and receives 20, and store 2 sells 40.

1. The sale is first. It took all 40 units, the find is new stock, and the balance is 20.
2. The find is merged first, and is 3 of the 40. The chain shows 57, the sale must lower that by 40, and the balance is 17.

| Option | Result |
|---|---|
| Voids and transfers lower `drawn` | Fixes the three scripts, but not the checker's case, which has neither. |
| Ignore `drawn`, and cancel at most down to a balance of 0 | The first fix. It answered 17 in both. A tester, a model, then found that a delivery after a sell-out and a find could not be sold, and that a snapshot of 0.4.0 contradicted the formula and halted the hubs. |
| Remember the cancelled quantity at each connected sale | By reasoning, it depends on the unlocated stock at that time, so a count's correction would not end like its twin. |
| Remember the connected draws | Chosen. It is 0 in a migrated ledger, whose balances therefore stay. |

Two tests changed. `CountCorrectionTest.anUpwardCorrectionRestoresAFindAsFarAsItLocatesTheUnlocatedStock` expected a connected sale to restore the find. The twins of
`runHistoryWithFinds` required every sale to be accepted; a refused one is now logged as an overdraft, so both twins still have the same sales.
