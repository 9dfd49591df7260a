# An upward correction did not restore a cancelled find

- **Found by** an independent tester of the fixes, a model, which compared mistyped counts with correct ones on real processes.
- **Symptom.** Of 60 unlocated units, store 2 sells 10. Store 1 counts 0 in place of 40. Store 3, cut off, sells 22, of which 11 are found,
  and reconnects. After the correction to 40, the balance was 28. A correct first count gives 39.
- **Cause.** The low count leaves its units unlocated, so the find is cancelled against them. `RecentCounts` remembered only 256 kept finds
  after each count, and no count that changed nothing. A correction compared them with its net effect, and not with the state at their positions.
- **Fix.** Each find after a correctable count keeps the state that it met. `FindRevisions` evaluates it again between the counts, with the function
  that first decided it. A restored find is a positive `found_cancelled` adjustment, and a negative cancellation in the find's decisions.
  A resync repeated revisions only up to the quantity of the store's latest find, which left 37 for 30. It now covers the earlier finds too.
- **Result.** Each of 4,000 random histories was merged one event at a time, with and without its mistyped quantities. Pairs that refused different
  sales are left out. The fix changed the result of no history without a mistyped count, and increased no error of the balance.

  | Histories that differ | Before | After |
  |---|---|---|
  | The balance stays positive | 1,815 | 0 |
  | The balance can reach 0 | 1,741 | 6 |

- **Cost.** Format version 3. A shard keeps up to 262,144 finds and 196,608 unchanged counts in memory and in its snapshot. A find, an unchanged
  count, and a report of an item that its store has found since its last count, visit the item's remembered counts.
- **Test.** `CountCorrectionTest.anUpwardCorrectionRestoresAFindThatWasCancelledAfterTheMistypedCount`, `aCorrectionCancelsHundredsOfFinds` and
  `randomHistoriesWithFindsEqualThoseWithoutMistypedCounts`; `ResyncedCountTest.findsThatACorrectionRevisedKeepTheirEffect`.
- **Changed test.** `StockRecordModel` and the history checker now accept a positive `found_cancelled`.
  `KeyModel` does not apply the grant rule to one, because it removes nothing.
- **Review.** An independent model found both checkers looser than the fix needed. `StockRecordModel` bounded each restoration and not their sum, and
  accepted the finder's own correction. The history checker accepted any two counts by another store, even equal ones or with a sale between them, allowed
  the final record the gross cancellations, and had no planted bug for a false restoration.
  - Both now bound the sum of a store's restorations by its cancelled units, and by other stores' corrections: counts that change the previous count or row
    with no movement between. The net restorations of all stores are bounded by all corrections, because a find that is cancelled can uncover another.
  - The history checker allows the final record the net cancellations, and an earlier read their peak. `StockBugs` has seven false restorations, and
    `PlantedBugTest.correctionByAnotherStoreMayRestoreAFind` is their control.
  - Neither checks the hour within which a count corrects another, because any of three clocks may satisfy it.
- **Second review**, of those bounds, by a model that did not write them. The old checks were too loose, and the new ones excuse no broken promise: a
  restoration returns only cancelled units, and the feed still explains the balance. `StockRecordModel` only became stricter, and so did the history
  checker, except that it now accepts a single count that corrects an import row, as [docs/stock.md](../docs/stock.md#mistyped-counts) does.
  Both have only upper bounds, so a missing restoration is left to `CountCorrectionTest`.
- **See also** the cause of [the six histories](bug-correction-stops-at-zero.md), and [a backup before the correction](bug-backup-between-find-and-correction.md).
