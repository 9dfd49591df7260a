# N3: a voided sale took another store's compensation

**Found by** an independent tester, a model.

**How it showed.** Two stores reconnected together. The backorder named the one that had voided its sale, and not the
one that had oversold.

**Cause.** `SumApplier` added gross debits to a claim, and the oldest claim is compensated first.

**Fix.** From format version 3, a store's credits lower its claim, at most to 0.

Still gross: a voided redemption from the roaming allowance, and the spending that a rebuild merges. A rebuild stages
its spending as an overdraft with an equal credit, which looks the same as such a void.

**Cost.** A delivery also lowers its store's share of an overrun. The total does not change.

**Test.** `SettlementTest.aStoreThatVoidedItsSaleIsNotCompensatedForAnotherStoresOverrun`.
