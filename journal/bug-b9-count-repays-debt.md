# B9: counting empty shelves repaid a backorder's debt

**Found by** an independent tester, a model. It followed the documented count rule; a second tester's review concluded that
the rule was wrong, because only new goods repay debt.

**How it showed.** After 14 of 12 units were sold, both stores counted 0. The debt of 2 vanished, and all 10 units of the
next delivery could be sold.

**Cause.** The records were negative, and any increase that `unlocated` could not supply raised the balance.

**Fix.** The part of an increase that only raises a negative record to 0 repays no debt. It becomes negative unlocated
stock, which absorbs the decrease that a count shows once the backorder has been handed over.

**Cost and limits.** Format version 3.

**Test.** `StockRecordTest.countingEmptyShelvesDoesNotRepayDebt`.

**Changed test.** The simulation's `StockRecordModel` required the old rule's gain. Its lower bound now excludes that part
of an increase, up to the debt that is possible.
