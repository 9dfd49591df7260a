# The upgrade listed transfers of which 0.4.0 had pruned one half

A tester (a model) found it on real processes, with a pruned chain of 0.4.0.

**Symptom.** After the migration, `/v1/discrepancies` had `transfer_not_sent` for a matched transfer. Its remedy would book the goods twice.

**Cause.** Version 5 keeps the pruned halves, and dropped the rule that excused a transfer near a prune. Blocks that 0.4.0 pruned have no halves.

**Fix.** A pruned block records up to which time its halves are missing, and a block without that field lacks all. Only transfers that start within 72 hours of that time are excused.

**Test.** `TransferTest.aHalfThatAnEarlierReleasePrunedExcusesOnlyTheTransfersOfTheNext72Hours`. It costs one field in each pruned block.
