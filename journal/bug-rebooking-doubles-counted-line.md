# A rebooking doubles a counted line

**Found by** a tester (a model), with `rebooked_delivery_doubles_counted_stock.py`, and by the stock oracle.

**Symptom.** A delivery of 240 milk and 12 eggs should have had 24 milk. The eggs are counted, and the till voids the delivery and books the right one, as the
manual said. The store then has 24 eggs. Write-offs fail likewise.

**Cause.** The count absorbed the void, but the rebooking applied after the count. No request said that it stands for the voided one.

**Fix.** A *rebooking* applies at the position of the operation that it replaces (`MovementRevision`), and the history records that operation. To the
hubs it is a void with the opposite sign, so they need no new rule.

- `replaces` on a delivery or a write-off voids and rebooks in one request and one report, so the hubs never see the void alone.
- For a till without it, the store infers from the difference of the count that absorbed the void (`Rebookings`), and refuses with `ambiguous_rebooking`
  if neither reading explains three times as much as the other.

| Option | Why not |
|---|---|
| Every operation after an absorbed void is its rebooking | The void of a duplicate followed by the next real delivery would lose that delivery. |
| Whichever reading brings the difference closer to 0 | A theft of more than half the delivery would silently double it. |
| Also match a request of other items with the last void's quantities, for a mistyped sku | It was built. A tester (a model) showed that the void of one unit then absorbed the write-off of one unit of any item whose count had lacked one. |
| Always refuse without `replaces` | Released tills cannot send it. |
| Also infer when no item has been counted | There is no evidence then, and the record is the same in both readings. |

The same tester found that a rebooked delivery returned its whole line to a cut-off store's slice, although another store had sold those units and the void had released none.
It now returns only what the void has released, and its increase.

**Tests.** `RebookingTest` of the store and of the simulation, `StockReplayTest.randomRebookingsReplayToTheRecordedEffects`, and the oracle's history
`rebooked_delivery_is_not_doubled`. The simulation's model and the history checker take `replaces` from the receipt, check that a till has voided that operation, and
compute the record themselves.

**Cost.** A delivery or a write-off within an hour of a void can be refused. The snapshot holds up to 1,024 voids. `store salvage --confirm` refuses a request that may be a rebooking.
