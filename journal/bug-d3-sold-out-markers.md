# D3: sold-out markers gave wrong refusals

- **Found by** an independent tester, a model.
- **Symptom.** A sale got `exhausted` just after a delivery of 24. A sale of 100 got `held_elsewhere` when the chain had 5.
- **Cause.** The store applied the answer to a prefetch that predated the delivery. A marker has the cause of one unit.
- **Fix.** From format version 3, a store ignores a marker for an item of which it has a standby part, or a positive count that may
  be unmerged, and the prefetch's denial does not refuse the sale. Under a `held_elsewhere` marker, a sale of more than one unit
  borrows, and the shard denies a quantity above the balance as `exhausted`.
- **Cost.** Those sales wait for a round trip before their refusal. Sales of one unit, as in a flash sale, still use the marker.
- **Test.** `StoreStateMachineTest.aSoldOutMarkerThatPredatesNewStockIsIgnored`, two cases in `ShortageCauseTest`, and
  `StandbyTest.aBorrowAboveTheBalanceIsExhaustedAlthoughEveryUnitIsHeldElsewhere`.
