# An abandoned order stopped the prune for good

- **Found by** a model, in a review of the documented limits.
- **Symptom.** One order that nobody voided kept all later history of its store.
- **Cause.** A rebuild derives the open orders from the history, so a prune stopped at the first.
- **Fix.** A pruned block keeps the orders that are still open, up to 1 MiB. The prune stops only at the first that does not fit. The salvaged void of such an order is booked, since the block shows that it is open.
- **Tests.** `OrderSalvageTest.aRebuiltStoreKnowsItsOpenOrdersAfterAPrune`, `ordersOutlastTwoPrunesAndTheSalvagedPickupOfOneClosesIt`.
- **Cost.** The hubs' history no longer shows such an order; the store's `/v1/orders` does. A request without an outcome that replaces it cannot be confirmed.
