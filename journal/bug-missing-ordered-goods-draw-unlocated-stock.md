# Missing ordered goods count as drawn from unlocated stock

**Found by** a developer (a model), by reading.

**Symptom.** A store has an open order of 5, and counts 2. Another store then sells the chain's 10 unlocated units in hand. Three of its finds are taken for new stock, so the balance is 3 too high.

**Cause.** The count made the book -3, and every negative book counted as a sale of unlocated units.

**Fix.** The unfilled units are not drawn when finds are cancelled. When credits fill the orders, the shard takes those draws back, as it does for a voided sale.

**Test.** `UnfilledUnlocatedOrderTest`.
