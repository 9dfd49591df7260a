# N3: a voided sale took another store's compensation

**Found by** an independent tester, a model.

**How it showed.** Two stores reconnected together. The backorder named the one that had voided its sale, and not the
one that had oversold.

**Cause.** `SumApplier` added gross debits to a claim, and the oldest claim is compensated first.

**Fix.** From format version 3, a store's credits lower its claim, at most to 0.

**Cost.** A delivery also lowers its store's share of an overrun. The total does not change.

**Test.** `SettlementTest.aStoreThatVoidedItsSaleIsNotCompensatedForAnotherStoresOverrun`.

**Roaming redemptions and rebuilds.** A rebuild stages its spending as an overdraft with an equal credit, like a voided roaming
redemption, so both stayed gross. The staged report covers no position, which now distinguishes it, and it holds net debits.
Test: `aStoreThatVoidedItsRoamingRedemptionIsNotCompensatedForAnotherStoresOverrun`. The rebuild's net debits have no directed test.
