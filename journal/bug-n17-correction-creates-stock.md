# N17: a correction after another store's count created stock

**Found by** an independent tester, a model. B5's fix caused it.

**How it showed.** Of 100 unlocated units, store 1 counted 100 by mistake, store 2 counted 90, and store 1 corrected to
10. The balance stayed 190, and a connected store sold that many.

**Cause.** The mistyped count emptied `unlocated`, so the second count raised the balance. The correction returned 90
units to `unlocated` regardless.

**Fix.** `RecentCounts` keeps each item's counts in order. The units that a correction returns first replace what later
counts added to the balance, and those counts' entries are revised, so that they can be corrected too. The same holds for
negative unlocated stock and later losses.

**Cost and limits.** Format version 3. A count or a delivery scans its item's recent counts. A recount within the hour
moves its entry to the end of the order, even if it changes nothing.

**Test.** `StockRecordTest.aCorrectionRemovesWhatAnotherStoresCountAddedForLackOfUnlocatedStock` and
`aCorrectionRestoresWhatAnotherStoresCountDeductedTwice`.

**Changed test.** In the simulation's `StockRecordModel`, a correction now widens only the bounds of its own direction,
and only the counting store's new epoch excuses a negative balance. The model still has bounds instead of exact values,
so it would not detect this bug, and unused slack stays in `maxPendingLoss`.

**Later.** The correction became a [replay](bug-b5-corrected-count.md#the-correction-is-now-a-replay). With this bug planted again, all ten
groups of `CountCorrectionTest`'s random histories failed. `StockRecordModel` now requires a lower recount to deduct what other stores' counts
have added since. Its minimum loss also stops at the balance that the count met: seed 7028 failed falsely, because a delivery
arrived while such a loss waited.
With the planted bug, that model failed 1 of 200 simulated seeds, and none without it, so the simulation rarely reaches this case.
