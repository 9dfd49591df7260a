# A salvaged count was compared with a later delivery

- **Found by** an independent tester of the fixes, a model.
- **Symptom.** Two abandoned branches each had a correct count, and the main log had a delivery of 60 between them. The salvage destroyed
  unlocated stock.
- **Cause.** The first count got a position after the delivery, and was booked as a loss, which the second took from `unlocated`. They were
  not replaced by a replay, because they ended at the right record.
- **Fix.** `CountReplay` also replaces an item's counts if one of them has a position after an operation that it preceded.
- **Test.** `SalvageLimitsTest.salvagedCountThatPrecededAMergedDeliveryIsNoLoss`.
