# G18: many till names prevent pruning

**Found by** an independent tester, a model.

**How it showed.** A store had used 95,000 till names of 64 characters. `prune` reported success, and no hub deleted its history.

**Cause.** A pruned block lists every till, and `BlockEncoder.createPrunedBlock` throws above the block's size limit. Nothing
reports that.

**Fix.** `ArchiveStorage.pruneHistory` writes one pruned block for each 4 MiB of headers. The format is unchanged.

**Test.** `PruningTest.historyOfManyTillNamesCanBePruned`. It replaces a test in `BlockTest` that required one block for 190,000
random names of 64 characters, whose list alone exceeds the size that any release reads.
