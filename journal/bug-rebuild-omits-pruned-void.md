# A rebuilt store accepted the sale of a pruned void

- **Found:** by a model, in a search for other voids that a rebuild omits.
- **Symptom:** a void precedes its sale and is pruned, and the store is rebuilt. The sale then got 201, also on real processes.
- **Cause:** a pruned block did not retain the identities that its voids refer to, so `UnmatchedVoids` could not list them.
- **Fix:** the pruned block's header lists them as `pruned_voids`, until an operation under that identity is pruned. Their size counts when
  a prune divides the history into blocks. On real processes, that sale now gets 409, and the sequences next to it get 201.
- **Cost:** a header field, which release 0.2.0 ignores, with the till's name and about 20 bytes for each such void. A prune reads each block twice more.
- **Limit:** a hub that pruned such a void with an earlier release has no trace of it.
- **Tests:** `RebuildTest.rebuiltStoreRejectsTheSaleOfAPrunedVoid`, `PruningTest.unmatchedVoidsAreRetainedByRepeatedPrunes` and
  `prunedVoidIsDroppedOnceItsOriginalIsPruned`.
