# A rebuilt store accepts the sale of a pruned void

- **Found:** by a model, in a search for other voids that a rebuild omits. Only the simulator has shown this.
- **Symptom:** a void precedes its sale and is pruned, and the store is rebuilt. The sale then gets 201.
- **Cause:** a pruned block does not retain the identities that its voids refer to, so `UnmatchedVoids` cannot list them.
- **Fix:** open, with no attempt yet. The pruned block's header could list those identities.
- **Test:** `RebuildTest.rebuiltStoreRejectsTheSaleOfAPrunedVoid`, an expected failure.
