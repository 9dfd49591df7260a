# G18: many till names prevent pruning

**Found by** an independent tester, a model. **Open; no fix was attempted.**

**How it showed.** A store had used 95,000 till names of 64 characters. `prune` reported success, and no hub deleted its history.

**Cause.** A pruned block lists every till, and `BlockEncoder.createPrunedBlock` throws above the block's size limit. Nothing
reports that.

**Test.** `BlockTest.historyOfManyTillNamesCanBePruned`, which is expected to fail.
