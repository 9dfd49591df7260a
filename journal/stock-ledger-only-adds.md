# A stock ledger that only adds

## Problem

Release 0.3.0 evaluated each absolute count against the balance and the other stores' records, and stopped a loss at zero. Store 1
receives 10, store 2 sells 7, store 1 counts 0, and store 2 receives 10: the same two logs ended at 10 or 3, by merge order
(`MergeOrderTest.aLossAndAnotherStoresDeliveryCommute`). A restore merges in another order, so the shard sent its decisions back to the stores,
and it guessed which count corrected which. `hub.ledger.stock` had 3,748 lines and 11 known issues of its own.

## Options

| Option | Result |
|---|---|
| Keep patching | Each fix of the last release added a case to `Counts`, and the list of known issues grew. |
| Keep every count, and evaluate them again in stamp order | Exact, but a merge would cost the item's history, and no report could be summed. |
| Stores log differences, and the shard adds them to periods | Chosen. docs/stock.md has the formula. |

## Decisions

- **The balance is derived.** A merge adds to sums, and `Balances.updateBalance` recomputes the balance. The part of the change that no operation,
  import or adjustment has booked becomes a feed entry. So the audit's identity of 0.3.0 still holds, also for migrated data. Each change first asserts
  both identities.
- **`drawn` is kept for each store,** as `max(reported, -book)`. With the item's total alone, a migrated negative record would have drawn
  nothing: import 10, sell 10, find 2 elsewhere, and the find would be cancelled against sold units. A rebuilt store also needs its own value back.
  A cell grows from 32 to 40 bytes; `drawn` shares its field with the store's backlog sales. The cost in merge time was not measured.
- **An earlier `effective_at` must split a period,** which per-period sums cannot do. The executable model avoided this by repeating all
  adjustments before any log. Real stores reconnect first, so each count's difference also goes to the record file. Import rows do not (a chain has 65 million),
  so a stamp before the last row is refused.
- **Claims stay per store.** The model has one pool, and names no store. A correction's claim is divided by the stores' backlog sales, lowest record first.
- **Every decrease that is no sale lowers the peak.** A write-off does not name the delivery that it undoes, so a narrower rule would have to guess.
  It errs towards a lower limit: 300 delivered, 270 sold, and a count of 3,000 corrected to 30 leave a limit of 10, where 0.3.0 kept 100. Remembering the
  earlier peak was rejected on paper: after two typing errors with a sale between them, the remembered peak is the first error. [A history of steps](peak-history.md) has since made the undo exact.
- **A loss beyond the balance raises the found limit** by its units, until the counts explain it. Granting from a balance without the shortfall would have changed both
  grant invariants. Exempting a store's whole record from the limit would let a connected chain sell its stock twice.
- **Finds of a version 3 store are cancelled once, at their merge.** Making them all final is shorter, but would count them twice during a rolling upgrade.

## Wrong guesses

- A row first marked its item as counted when the shard sent it. A rebuilt store then got that mark with its records, and skipped the pending row.
- A sum was taken to be wholly of format version 1, or wholly later. An upgrade test healed a store of 0.1.0 while it sold, and 1,496 sales came back as a derived gain.
  The audit passed, because its identity includes the derived entries.
- Debited units were first to be numbered for each report. A sale and its void in two reports of one backlog would then turn old debt into new missing units, so
  they are numbered for each merge.

## A claim is the net decrease of the balance

Fault seed 810244 compensated 3 units against a deficit of 2. A cut-off store had corrected a count upwards by 14, which its next count absorbed
as a loss of 14. The loss used up the backlog's credits, and the gain did not count as one. Netting gains only against losses would have
been one more case. Now a claim is `clamp(what the merge took from the balance, 0, spent)`, and the same quantity numbers the debits.
Only a gain up to a record of 0 stays apart, because the reserve decides it.

The first attempt let a gain offset both the claim and the merge's other decreases, so some missing units were never settled. `MergeOrderTest`,
`ReportSplitTest` and `RandomScheduleTest` each failed. A gain is now added back to those decreases, as a delivery is.

A tester's comparison of histories with and without a mistake found three more false backorders:

| History | Cause | Now |
|---|---|---|
| A record of 12 is counted as 40, and corrected to 0 | All 40 units lowered the slack of the last cleared gain | Only the 28 that the mistake had added do |
| A delivery covers a shortfall, its store counts 0, and voids it | The revised count took the shortfall for an overrun, since none was current | It reads the settled ranges |
| A cut-off store voids its sale, or writes goods off | Its backlog sales were its gross debits | They are its net sales |

## A loss of goods that another store has sold

Store 1 has 10 units, and store 2 sells them at 9:00. At 10:00 store 1 counts 0, and at 11:00 it receives 24. Release 0.3.0 ended at 24, and this
ledger is at 14 until store 2 counts (`known_issues/count_removes_later_delivery.py`). Two histories leave these logs, with these times:

1. The 10 units leave store 1 for the customer at 9:30. The chain has 24 free units.
2. They are stolen at 9:30, and the customer is served from the delivery. The chain has 14.

No operation records when a sale's goods leave another store, so no function of the logs is right in both, and so none of their sums. An answer of
24 lets connected stores sell 10 units that do not exist in the second history. An answer of 14 only withholds them in the first.

| Candidate | Result, by reasoning |
|---|---|
| Losses absorb what other stores have drawn | Independent of the order, and gives 24. But any old loss then hides any later overrun. |
| The same, only for draws with an earlier stamp | Needs a stamp for each sale below a record of 0, and is wrong in the second history. |
| Stop the loss at a balance of zero, as 0.3.0 did | Depends on the merge order. With 30 units at store 1 and a count of 20, it deducted twice as well. |

An earlier version of this entry held that stamps would decide the case. It had compared only two orders of the sale and the delivery.
A transfer records the missing fact. `/v1/recounts` lists store 2, and the found limit rises by the loss, so the delivered goods can be sold in hand.

## Still open

- **A backlog's count that precedes a migrated adjustment** is [fixed](migrated-periods.md), except where the earlier release kept no record of the later counts.

## Undecidable cases

| Two histories with equal logs | Rule |
|---|---|
| Count 35, sale, count 11: a typing error, or 23 spoiled units | Both are true without `corrects`. |
| A store's clock jumps by an hour and its leader changes, or the store was down for an hour | The same. |
| A delivery of 1,000 is mistyped and then counted away, or is real and lost | A loss. A void undoes a delivery. |
| A connected store sells its exclusive units while another store's count is in flight, or without that count | The sale is accepted. P2's bound includes what counts remove. |
| An adjustment of -180 repairs a mistyped count, or books a real loss | It is real until it is reversed. |

## Tests whose expected outcome changed

- A loss no longer stops at zero: `aLossBeyondTheBalanceIsAShortfallUntilTheSellerCounts`, `aCorrectionCreatesNoDebtForConnectedSales`,
  `unreportedConnectedSalesAddNoOverrun`. `RandomScheduleTest` and `ReportSplitTest` allow for the decreases that the feed lists.
- A cancelled find lowers `unlocated`, and no longer the record: `aFindThatTheLedgerHadIsCancelled`, `eachUnlocatedUnitCancelsOneFind`. The balances are the same.
- Sales at other stores draw unlocated stock before a find does: `anUpwardCorrectionRestoresAFindIfOtherSalesDrewTheUnlocatedStock` gets 5, where it got 0 and 3.
- The tests of a repair by an adjustment now reverse it, and those of a clock jump name the corrected count.
