# B8: adjustments were accepted but not applied at 2^61

**Found by** an independent tester, a model.

**How it showed.** 2,400 adjustments of 10^15 all got 201, and `on_hand` stopped at 2^61.

**Cause.** `Quantities.add` saturates, so that a faulty store cannot halt a shard, and `Adjustments.adjustItem` did not
check.

**Fix.** An adjustment that would take the balance or the adjusted total beyond 2^60 gets 409 `conflict`. It needs
format version 3.

**Test.** `StockRecordTest.anAdjustmentThatWouldSaturateTheBalanceIsRefused` and `regressions/adjustments_saturate_balance.py`.
