# A salvage left a store of release 0.2.0 fenced

- **Found:** by an independent tester, a model, on real processes.
- **Symptom:** the hubs are upgraded, and a rebuilt store still runs 0.2.0. `store salvage --from` merged a found disk, and then failed with status 404. The store stayed fenced.
- **Cause:** the salvage asked the store for `/v1/recorded-identities`, which 0.2.0 lacks.
- **Fix:** `LoggedOperations.findConflicts` treats the conflicts as unknown, as it does for a pruned history.
- **Cost:** the restart point then says nothing about conflicts, also if only the answering node runs 0.2.0.
- **Test:** `EarlierReleaseSalvageTest`.
