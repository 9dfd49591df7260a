# N62: a correct count in a cut lost stock

**Found by** an independent tester, a model. B9's fix caused it.

**How it showed.** A cut-off store with a record of 18 sold 24 units, and counted the 14 that it still had. The chain was left with 8, and
no compensation.

**Cause.** The count withheld 6 units for the negative balance at its position, as if that were debt. The rest of the count then ended the
overrun, so no backorder was issued that could take those units.

**Fix.** Once the item has no overrun and no claim, a count that withheld more than the debt and the compensations since is evaluated again
with only those. The released units are a `count` adjustment.

**Options that lost,** by argument. Withholding only compensated debt would let a count of 0 in a cut hide an oversold flash sale.
Compensating the withheld units would issue backorders for goods that the customers took from the shelf.

**Cost.** Format version 3. A count after an overrun adds less if the store reconnected in between, because the backorder then exists.

**Test.** `StockRecordTest.aCountInAPartitionWithholdsOnlyTheCompensatedOverrun`; `regressions/count_after_overrun_loses_stock.py`.

**Changed tests.** `ReportSplitTest` required the same balance whether or not the store reconnected between an overrun and a count, which
is this bug: only the first history has the backorder. Splits within one merge must still be equal, and so must separate merges with equal
compensations. Otherwise the balance may be higher by at most the missing backorders. `StockRecordModel` allows the released gain.

**A mistake in the first commit.** A release right after a compensation did not repay that debt, which could then hide the next overrun.
The simulation pointed to it, and `StockRecordTest.aReleasedGainRepaysTheDebt` shows it. `KeyModel` now compares a compensation with the
balance before such a release.

**The changed tests were too loose,** as a reviewer, a model, found.

- `ReportSplitTest` checks the record and `unlocated` again when backorders differ. The record can be lower, because units that were not
  withheld cancel more finds: that happened in 3 of 468 such comparisons. The extra balance and those cancellations together are at most the
  missing backorders, and `unlocated` differs by exactly their sum.
- `StockRecordModel` deducts each release from what may be withheld, and allows none after the last claim has closed. Only a downward
  correction can withhold the units again. With a doubled release planted, it failed 2 of 100 seeds from 910000, and the earlier model none.
  Without it, those seeds and 300 from 920000 passed. The model still has bounds, so a wrong release within them passes.
