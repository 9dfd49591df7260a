# G9: an overrun after a forced retirement had no compensation

**Found by** an independent tester, a model.

**Symptom.** A store that was retired by force reconnected with a delivery, and sold until the retirement reached it. The item was
oversold, and no compensation followed.

**Cause.** The shard opened a claim only if a report spent more than the recorded slice. The retirement had dropped that record, but
the delivery raised it again as standby units, which another store sold too. The retired store's sales, from its dropped exclusive
part, fitted that record.

**Fix.** From format version 3 on, all spending of a retired store counts as an overdraft, so it opens a claim if the pool is negative.

**Test.** `SessionTest.overrunOfARetiredStoreIsCompensatedAlthoughItReportedADelivery`.
