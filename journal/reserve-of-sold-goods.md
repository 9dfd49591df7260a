# Sold goods are deducted once

[Provisional losses](provisional-losses.md) has since changed which losses and gains the reserve takes, and answers "Next" and the objections.

## Problem

A sale beyond a store's record lowers that record, although the goods lie elsewhere. The seller's next count has a gain, and the count of the store that hands
the goods over has a loss. Release 0.4.0 booked both, and reserved the gain only for a compensated backorder. So the balance was too high between the two counts
in one order (30 of 10 units sold), and too low in the other (14 for 24). The reserve was a replay of an item's last 32 counts, which one stocktake passes.
An undo charged each store's lifetime sales in cuts. The [stock oracle](../docs/simulation.md) showed that these counts were most of its failures.

## Design

- **The reserve is signed, and covers every sale beyond a record** (`ReserveReplay.applyCount`). A gain up to what the store has *drawn* since its last count joins
  it. A loss is taken from it, down to minus what the other stores have drawn. In a history without thefts and mistakes, no count changes the balance, so no count can
  hide an overrun, and settlement needs no second path for covered ones.
- **Stores report the missing facts** (format version 5): how far the book has been below 0 before each count, the draws of sales in hand, the time of a voided
  movement, and, to a restored shard, the time of the last draw.
- **An undo replays from the record file.** Each difference is stored with the state that it met, in a list outside the hash table. `ReserveReplay` evaluates each later
  count as merged and as revised, and carries the difference. A new count costs one append, and the heap holds no count.
- **Backlogs are kept one by one** (`RecentMerges`), with the balance that each left. A marker says which later operations follow them. An undo adds its change to the
  entries after its mistake, and each backlog is compensated up to the overrun that it then has. Only scarce items get entries, so a storm adds few.

`BackorderReserve`, `CountReplay`, `RecentCounts`, `BacklogRanges` and the deferred overruns are gone.

## Figures

`bin/stock-oracle 10 1 0`: failed histories of 700, by outcome.

| Rules | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| With the local fixes, before this design | 123 | 17 | 14 | 212 | 66 | 34 | 1 |
| The signed reserve and the backlogs' entries | 29 | 6 | 4 | 70 | 13 | 35 | 3 |

The reserve and the backlogs' entries replace one mechanism together, and were not measured apart.

## Options that lost, by reasoning

| Option | Why not |
|---|---|
| A function of the sums: losses absorb all draws | Any old theft hides any later overrun. |
| A cleared gain becomes negative unlocated stock of its period | Any old loss of the period frees it, and in a real chain losses exceed such gains. |
| Two running totals, without a replay | A correction cannot know how much of its loss was absorbed. The void of a counted delivery of 1,000 would reserve 1,000. |
| A backorder as a quantity at its store | It covers no connected sale, and the handover is often at another store. |
| The number of the last debit in each cell, for the undo | It is exact for one backlog of a store, and a flapping link has many. |
| Reserve a gain that unlocated stock absorbs | Exact while customers wait, but after a chain-wide import no real gain would count until it exceeded all sales. |

## Wrong guesses

- A correction's change was also added to its own count's entry, which then released the reserve as shortfall.
- The reserve was first clamped to the drawn units after every merge. A find lowers those, so a sale changed the reserve, and twins differed by one.
- A replay first began at the revised count. Two overlapping corrections then met stale states: 7 of 9 blocks of seeds failed. It now includes the originals of the
  revisions that it meets.
- The shard first took a count's drawn units from its cell. The result then depended on how a backlog was split into reports.
- A restored shard first let every repeated loss absorb every repeated sale, which hid two overruns. It now compares their times.

## Costs

- Unrecorded goods that are sold without `goods_in_hand` stay reserved after a full stocktake, until losses offset them. The logs equal those of a waiting customer.
- A theft while a customer waits is taken for the handover.
- The balance depends on the merge order by the reserve, so a lossy restore can change it.
- Two outcomes that earlier testers required free units of which the oracle says that a customer awaits them: a seller's gain that only a mistake had covered
  (`late_undo_backorders_covered_sales.py`), and an overrun that its own backlog's delivery has ended (`count_during_hub_loss_loses_stock.py`).

## Changed tests

| Tests | Change |
|---|---|
| `StockRecordTest`, `BackorderReserveTest`, `CountsAfterOversellTest`, `CutSalesTest`: a shortfall from a sale and the holder's later count | The sale now falls into the holder's cut. The expected values are the same. |
| `MergeOrderTest`, `ReportSplitTest`, `WaitingDecreaseTest`, `CutWriteOffTest`, `RestoredCountTest`, `RepaidCompensationTest`, `ReturnedCompensationTest`, `RepeatedRestoreTest`, `shortfall_refuses_located_goods.py` | That shortfall is now 0. They still require no compensation. |
| `StockRecordTest`, `CountCorrectionTest`, `BackorderReserveTest`, `UndoTwinTest`, `RestoredCountTest`, `undo_in_cut_compensates_twice.py`, `restore_withholds_count.py`, `restore_splits_count_feed_entry.py` | A seller's count creates no stock, and a loss also hands over other stores' sales. The scripts that need that stock now sell less, or in hand. |
| `VoidedBacklogSaleTest`, `CutSalesTest` | The mistake now precedes the cut. They expected a backorder for an earlier cut. |
| "The reserve is at most the compensated units", in the simulation's model, `MergeOrderTest` and `ReportSplitTest` | It is bounded by the gains and the losses, or by the sold units, and no sale may change it. |
| `CountCorrectionTest.randomHistoriesEqualThoseWithoutMistypedCounts` | The reference model gives the balance with the reserve, and the balance must equal that of a run without the mistakes. |
| `ReportSplitTest` | It compares no compensations after a loss that was taken for a handover, because its split run starts a new cut for each part. |
| `AdjustmentTest`, `CountsAfterOversellTest` | A reversal beyond `on_hand` applies, and no seed is skipped for its refusal. |
| The shortfall's causes, in the simulation's model and the history checker | They include a cut's sales in hand. |

## Next

| Open | Next step |
|---|---|
| A rebooking doubles a counted line | The store remembers an absorbed void for an hour. The item's next operation of that kind takes the voided position (`StockRecord.applyEarlierChange`) if that brings the count's difference closer to 0, and a delivery's units are released from the slice. `StockReplay`, the simulation's model and the history checker's `StockRecord` must follow. Not tested. |
| A void that is merged before its rebooking backorders covered sales | Delay the compensation of an undo by some seconds, or let one request do both. |
| A seller's gain locates unlocated goods that its customer still awaits | This is most of the oracle's remaining failures. Remember those units, and reserve later gains beyond the unlocated stock until the seller's next count. |
| A handover is counted in a cut, and the seller's gain is reserved too (a regression: 0.4.0 recovers at the seller's count) | Only a shortfall releases that reserve. Also release it up to the losses that were booked because of `later_drawn`, or that were merged during the seller's cut. |
| A loss after a booked transfer is taken for the handover, until the seller counts (a regression) | Report a delivery with the reason `transfer` by kind, and lower the seller's drawn units by it. |
| A hub adjustment that adds reserved goods leaves the reserve, which hides a later loss | Let an adjustment release the reserve beyond the open backorders. |
| A false `goods_in_hand` frees up to the found limit | None known: the logs equal those of unrecorded goods. |
| Two stores write off the same unlocated units, and a cut-off store writes off other stores' goods | Untouched. |
| Unlocated stock and a reserve that outlast a stocktake are in no list | List the item in `/v1/discrepancies`. |
| The merge of a storm has not been timed with this design | Run `escrow bench hub`. |

The two packages `stock` and `settlement` have 5,877 lines, and had 5,601.

## An independent attempt to break it

A tester (a model) ran 1,300 histories on real processes. No hub halted, and neither a restore nor an upgrade changed a balance. It found six cases that 0.4.0 gets right.
That of a voided sale is fixed, and the other five are known issues. The design stays although it has these regressions, because the oracle's failures fell in every outcome,
such as from 771 to 169 histories that oversell while connected.

By reading, it **did not approve the changed tests as a whole**:

| Tests | Objection |
|---|---|
| `StockRecordTest.aCountInAPartition…` with 4 and 0, `RestoredCountTest` with true, 4 and 14, `BackorderReserveTest.aGainAndALossThatCancel…` | The new values err high, and no outcome requires them. The first drops a compensation of 2. |
| `RestoredCountTest.anUnmergedFind…` and `aRecountAfterTwoRestores…` | They err low, and assert no listing. |
| The users of `sellAndLoseGoods`, `sellAndLoseInCuts` and `sellGoodsOfCutOffStore`; the oracle's `write_off_in_cut_is_no_overrun` | They keep a shortfall by the trigger of `count_in_cut_deducts_sold_goods_twice.py`. |
| `ReturnedCompensationTest`, `RepaidCompensationTest.aLossAfterConnectedSales…` | Nothing is missing any more, so the absence of a compensation proves less. |
| `aCorrectionTurnsNoClearedGain…`, `newShortfallStaysSettled…` | They now sell in hand. |
| The reserve's bound, `ReportSplitTest`, and the causes of a shortfall in both checkers | They are looser. The checkers excuse a cut's sales in hand even beyond `found_limit`. |

These objections are open.

`restore_loses_find_revision.py` now sets a `found_limit` of 60, because its sale in hand exceeds the default. Its expected values are the same. No second model has checked that change.
Members seed 2 broke P5 (a deficit without a claim) on one build, and passes since import rows reserve nothing. Its cause was not traced.
