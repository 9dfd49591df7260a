# The lower balance, where a count has two explanations

[The freeing rules](freed-reserve.md) have since been narrowed, and that entry answers the second tester's objections.

## Problem

[The signed reserve](reserve-of-sold-goods.md) took a loss for a handover whenever that was possible, and freed a seller's gain by three rules without a bound.
Testers (models) found five regressions against 0.4.0, and then twelve more scripts. Of 4,200 histories of [the oracle](stock-oracle.md), 537 had a balance that was
too high at some step, and 54 one that was too low: the rules erred on the wrong side.

## Design

**A gain is new stock only if nothing else explains it. A loss is a handover only if customers certainly await recorded goods.** `ReserveReplay.applyCount` has both.
It needs one more signed number for each item, `doubtful`: how many more units than the reserve customers may await.

| `doubtful` | Comes from | Does |
|---|---|---|
| Above 0 | A seller's gain that has located unlocated stock, although its customer may still wait | Reserves a later gain beyond the unlocated stock. A booked loss lowers it. |
| Below 0 | A *provisional* loss: the draw was covered by a credit, fell into a cut, or unlocated stock can explain it | Releases the reserve that the seller's count then makes, but no backorder. A seller's count without that gain ends it. |

- A store now sends the time of its last draw with every backlog, by the hubs' clock. A loss that preceded a sale is never its handover.
- An undo replays the list twice, without and with its revision, and gives each backlog the difference *at that backlog's ledger index*. Before, a backlog also got the
  effects on later counts.
- The undo of an operation from before a cut is no debit of that cut, and the void of a find is no credit.
- At the caps of the replay and of the periods, the item is listed for a recount.

## Figures

Failed histories of 4,200 (seeds 1 to 60, without the variants of outcomes 6 and 7). These seeds were also used to find the causes.

| Step | 1 | 2 | 3 | Ever too high | Too low first |
|---|---|---|---|---|---|
| Before | 172 | 19 | 10 | 537 | 54 |
| The two rules, and no count frees a sale without the flag | 61 | 8 | 11 | 148 | 75 |
| Undos by ledger index, earlier undos as no debit, voided finds; rows other than `FALSE_FLAG` went from 22, 6, 11, 65 | 21 | 5 | 8 | 61 | 70 |
| The three freeing rules again, each within the found limit | 47 | 10 | 8 | 244 | 70 |
| No count frees a shortfall | 43 | 9 | 8 | 154 | 70 |

The third row includes the change of the oracle below, which removed all failures of outcomes 1 and 2 in `FALSE_FLAG`: 39 and 2. The rows before it were not measured again under that judge, whose allowance never shrinks, so they are not strictly comparable. The changes within a row were not measured apart.
From that row on, 17 to 21 of outcome 1 and 6 of outcome 3 are `REBOOKING`, which the store's rebooking and `replaces` then fixed. [The oracle's entry](stock-oracle.md#failures) has the final figures.

## Why the freeing rules stay

Without them, no profile but those with finds or typing errors broke outcome 1. But four testers' scripts require them (`count_after_overrun_loses_stock`,
`count_during_hub_loss_loses_stock`, `late_undo_backorders_covered_sales`, `opposite_corrections_create_backorder`), a record that is a few units too low is the commonest real history, and
outcome 1 excuses `found_limit` for each store between its counts. So they share that limit with the store's sales in hand. The oracle does not excuse them, and still reports them.

## Histories with the same logs

| Requests | One history | The other | The ledger takes | And errs |
|---|---|---|---|---|
| Store 2 sells 5 beyond its record and receives 5; store 1 counts 5 less | Store 1 handed them over | The delivery served the customer, and 5 were stolen | The second, until store 2 counts | Low; store 2 is listed |
| The same sale and a transfer; store 2 counts 5 more | The customer's goods are on its shelf | The customer has them, and 5 are unrecorded | The first | Low; listed after a stocktake |
| 10 are unlocated; store 2 sells 1 and counts 0; the others count 10 | The customer waits | Store 2 had one of them, and one is unrecorded | The first | Low; listed after a stocktake |
| Stock is unlocated; a store sells beyond its record; another counts a loss | It was the handover | The seller had unlocated goods, and it was a theft | The second | Low, which can backorder a covered sale; listed |
| Store 2 sells 5 beyond its record; store 1 counts 5 less | The handover | A theft while the customer waits | The first, as outcome 4 requires | High by the theft, until the handover is counted |
| A store sells 2 beyond its record, and counts 5 | It had 7 unrecorded units | 5 arrived unbooked, and the customer waits | The first | High, within the found limit |
| In a cut, a store sells 2 that the chain lacks, receives 15, and counts 15 | It had 2 unrecorded units | The customer waits | The first | High, within the found limit |
| A store sells 6 that only a mistake had added, and counts 0 after the undo | It had 6 unrecorded units | The customer waits | The first | High, within the found limit |
| One store finds 5 while 7 are unlocated; a cut-off store sells 3 | The find was unrecorded | It was of the 7, and a customer waits | The first | High, within the found limit, and can hide that overrun |

## Why P2 keeps its exception for shortfall

Store 1 has all 10 units, and store 2 holds 5 of them as its exclusive part. In one history they are stolen, store 1 counts 0, and store 2 sells 5 a millisecond later. In the
other, nothing is stolen. Store 2 has received the same messages in both, so it accepts the sale in both or in neither. If the count waited for a recall, as in 0.3.0, that sale would
still be accepted, and the goods would still be missing: the ledger would only stop at 0 and hide that. A sale an hour before the count has the same effect.
So the promise holds for the units that the chain's requests have stated, and no design can extend it to a loss that a count reveals later.

## Wrong guesses

- A cut-off holder's loss was first absorbed like a connected one's. That is simpler, but is the higher balance.
- An undo's shortfall was first made a provisional loss. It then freed debt that the undo had only brought back.
- A backlog's release was first made outside the list. The correction of the count behind it then left the balance too high.
- The reserve was clamped to the drawn units after each undo. A twin is clamped only at its next count, so they differed by one.
- The bound on what an undo takes from the reserve was dropped with that clamp. A simulation seed then had counted handovers without a loss.
- A count without a difference did not raise the item's last stamp, so a replay stopped before it.
- Holding the compensation of a voided delivery for 30 s, for its rebooking, was not built: testers' scripts require it after 2 s.

## Costs

- The packages `stock` and `settlement` have grown by about 300 lines, and an item's row by 24 bytes.
- A backlog's draw replays the item's counts since that draw, if there are any. The storm's merge has not been timed.
- After a chain-wide import, real gains are reserved up to the sales that were made without `goods_in_hand`, until losses offset them.

## Changed tests

| Test | Change |
|---|---|
| The oracle, `ItemJudge.recordCount` | A count may free the units that a connected false flag lacked, up to the found limit since the last count. Outcome 1 excuses exactly that. |
| The oracle, `ItemRun.undoMistake` | It rebooks by `replaces`, as the manual now says. Two named histories keep the separate void. |
| The oracle, `NamedScenario` | A `<` allows a balance that is too low before the end. |
| `MergeOrderTest.aLossAndAnotherStoresDeliveryCommute` | After the delivery, the loss is provisional: 3, and 10 after the seller's count. |
| `ReportSplitTest.aCountThatReleasesLess…` | The seller gets no delivery, which would make the loss provisional. The expected value is the same. |
| `StockRecordTest.aCountInAPartition…` with 4, `reservedUnitsCoverNoLaterOverrun`, `RestoredCountTest` with true and 4 | They expect the lower balance and the compensation, as the review asked. |
| `BackorderReserveTest.aVoidLowersTheBacklogSales…` | The mistake precedes the cuts. It had passed only because any unnamed undo was charged to earlier cuts. |
| `UndoTwinTest`, its two expected failures | Their values were those of 0.4.0's reserve. Each now runs with and without its mistake, and expects the free units of both. |

## The review's objections

| Objection | State |
|---|---|
| Three expectations err high | Two are lower now. `aGainAndALossThatCancel…` stays: a loss at a seller with open backorders is their handover. |
| Two tests err low without a listing | `aRecountAfterTwoRestores…` asserts it. The item of `anUnmergedFind…` is not in `/v1/recounts`: open. |
| Tests keep a shortfall by the trigger of a bug | That loss is provisional now, and the seller's count returns it. |
| `ReturnedCompensationTest` and `RepaidCompensationTest` prove less; two tests sell in hand; the model's bound of the reserve | Open; not attempted. |
| `ReportSplitTest` skips compensations after a handover | Open. Without that exemption, seeds in at least 9 of 10 blocks fail, since the split run starts a new cut for each part. |

Of the review's suspicions, by reading only: `BacklogRanges` and `RecentCounts` are gone, `moveDifferences` is bounded by the check of `effective_at`, `countRevisions` uses the reported positions, and `addDebt` gets at
most the overrun. Two counts of a store with one stamp still share an entry, and `debt` still includes an overrun whose claim is open.

A second tester (a model) found three more bugs, which are known issues and were not attempted. It also objects that the `<` histories are looser, that the case of `MergeOrderTest`
now depends on the order, and that freeing an undo's shortfall contradicts outcome 5.

Not attempted: the oracle across a restore, a salvage or an upgrade; and the finds that orders' missing units or a mistake make new stock.
