# B7: a find counted twice if another store was cut off

**Found by** an independent tester, a model.

**How it showed.** A connected store booked a unit of its own record as found, because a cut-off store held it in its
slice. The balance was 2 for 1 after the heal.

**Cause.** `Adjustments.limitToGrantRule` shrank the cancellation, and nothing retried the rest.

**Fix.** The rest is recorded as deferred, and is queued again at the fence of a store that carries or holds the item.
It blocks no grant meanwhile, and a count takes it over.

**Cost and limits.** Format version 3. Each fence visits the deferred cancellations.

**Test.** `StockRecordTest.aCancellationThatAPartitionedStoreLimitedIsCompletedAtTheHeal`.
