# B5: correcting a mistyped count destroyed unlocated stock

**Found by** an independent tester, a model.

**How it showed.** A store counted 12,000 of an item with 5,000 unlocated units, and then 12. The chain was left with
12.

**Cause.** An increase comes out of unlocated stock, but a decrease out of the balance.

**Fix.** A count that follows the store's previous one within an hour, with an unchanged record, first undoes that
count: its change of the balance, and then that of unlocated stock. The times are the store's, so the result does not
depend on the reports. Evaluating both counts again as one was rejected, because an unchanged recount would then move
the balance if unlocated stock had changed meanwhile.

**Cost and limits.** Format version 3. A shard keeps its last 65,536 counts in memory and in its snapshot. A later
correction, or one after a sale, cannot be told from a loss, and needs an adjustment. A store of version 2 sends no
times, so its counts are not corrected.

**Test.** `StockRecordTest.aCorrectedCountReturnsTheUnlocatedStockThatItTook` and `aLowerCountOnTheNextDayIsALoss`;
`ReportSplitTest`.

**Failed attempt.** f09b8c51 let a count correct the previous one after sales, and at any time if that one was five times too high.
A model that tested it found two regressions in plain use. After a hub adjustment had repaired the count, a recount undid it again,
which left 0 of 59 units. A mistyped delivery was blamed on a correct count, which left 199 for 110. It was reverted, with the wider
bounds of `StockRecordModel`. Counts of 21 and then 12 are the same requests whether 21 was mistyped or 9 units were stolen.

## The remainder cannot be fixed from the log

Take an item with 30 unlocated units, and a store that sends a count of 35, a sale of 1, and a count of 11.

| What happened | The chain owns |
|---|---|
| 35 was mistyped for 12 | 29 |
| 35 was right, and 23 units then spoiled | 11 |

The requests and their times are the same, so any rule is wrong for one of them. The same pair exists for any quantities and any delay.

| Rule for a lower count after a sale or an hour | Error | Verdict |
|---|---|---|
| Return to `unlocated` what the store's counts took from it, by an account for each store and item | After a stock import that account is the store's opening stock, so ordinary losses stay in the balance as units that nobody has. No count ever removes them, and connected stores sell them. | Rejected, by argument |
| The same, but only without a movement in between, and with no clock | The same error for every item that did not sell between two counts, which is how an empty shelf looks | Rejected, by argument |
| The same, but only if the first count exceeded `unlocated` | Leaves 29 for 11 above | Rejected, by argument |
| **Book a loss, and report the other outcome** | The balance is too low until an adjustment, or until the stores that have the units count them | Chosen |

The item's `uncertain_adjustment` is that other outcome: the difference that it makes if every remembered count that its store's next
count reversed was mistyped. It is computed when the item is read, so later counts and adjustments lower it.

## The correction is now a replay

The undo of the first fix had a case for each side effect, and N17, N48 and N50 were missing cases. `RecentCounts` now keeps the state
that each count was evaluated against. A correction replaces the quantity, and evaluates that count and the item's later ones again, at
their own positions. An unchanged recount therefore changes nothing. `CountCorrectionTest` compares 500 random histories with a reference
model that is never given the mistyped quantities.

If operators' adjustments since the count sum to exactly the correction's change, they are taken for its repair. Otherwise a recount after a
repair deducted the gain twice, which left 0 of 59 units. The first version let any adjustment absorb the change, and a model that tested it
found that this cancelled an unrelated receipt: 52 for 70 (`CountCorrectionTest.aCorrectionKeepsAnUnrelatedAdjustment`).

**Cost.** Each merged sum of an item looks up the store's latest count in a hash table. A remembered count has up to nine more fields.

Exact equality was too narrow: a model that tested it found that a partial repair, two stores' repairs, or a recount that differed by one unit
left a balance of 0. Adjustments are now also a repair if they undo the count's whole effect, or if they removed more than the corrected balance,
so that the hubs would have refused them without the typing error (`regressions/correction_repeats_exact_repair.py`,
`CountCorrectionTest.aCorrectionDoesNotRepeatAPartialRepair`).

**Open.** A partial repair that the real stock covers is the same request as a real loss, so no rule is right for both. It stays in the balance,
and `uncertain_adjustment` reports it. Expected to fail: `CountCorrectionTest.aCorrectionDoesNotRepeatAPartialRepairThatTheStockCovers`.
Conversely, a real loss that exceeds the corrected stock is taken for a repair, [up to the correction's own change](bug-lower-recount-raises-balance.md).
Fault seed 142 fails for a like reason: adjustments of 39 are taken for the repair of a count's loss, so a recount that is 22 higher removes 17 units.
That follows the documented rule, which `StockRecordModel` does not know.
Expected to fail: `CountCorrectionTest.anUpwardCorrectionKeepsReceiptsThatEqualTheCountsDecrease`, with 33 for 72.

Two of the 1,000 fault seeds from 510000 fail on that rule at 318f1210. In 510406, adjustments of 27 and -23 sum to a count's decrease, so a recount that is
1 higher removes 3 units. In 510976, an adjustment of -11 equals a count's gain, so a recount that is 3 lower adds 8.
Expected to fail: `CountCorrectionTest.aDownwardCorrectionKeepsALossThatEqualsTheCountsGain`, with 58 for 47.
