# A store that is salvaged on 0.2.0 refuses voids of its earlier sales

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** a found disk is salvaged while its rebuilt store still runs 0.2.0. A void of a sale between the rebuild and the salvage then gets 409 `original_expired`. An upgraded store accepts it.
- **Cause:** 0.2.0 lacks `/v1/recorded-identities`, so `LoggedOperations.findConflicts` treats the conflicts as unknown. This is a cost of [completing such a salvage](bug-salvage-fails-on-release-2-store.md).
- **Fix:** none attempted. Upgrade the store before the salvage, or book returns.
- **Test:** `salvaged_release_2_store_refuses_void.py`, expected to fail.
