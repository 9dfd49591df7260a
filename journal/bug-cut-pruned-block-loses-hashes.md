# A pruned block lost its request hashes when it was cut

- **Found:** by an independent tester, a model, by reading. Reproduced in a unit test only.
- **Symptom:** a lagging hub that fetched the rest of a pruned block could not tell a reused sequence from the pruned request, so a salvage through it would omit the operation.
- **Cause:** `BlockMerger.addPrunedRange` did not copy `pruned_requests`. It did keep `pruned_voids`.
- **Fix:** the part keeps the hashes, and `hashed_after_position` records where their range starts. The hub's next prune keeps them if that range covers its earlier files.
- **Cost:** one header field, and up to 512 KiB in the transferred block.
- **Test:** `PruningTest.suffixOfAPrunedBlockKeepsItsRequestHashes`.
