# N15: a retirement after a forced one reported success

- **Found:** by an independent tester. The command exited 0 while the ledger had none of the cut-off store's 5 sales.
- **Cause:** it tested `is_retired`, which the forced run had set.
- **Fix:** `GET /v1/stores` has `awaits_final_report`, and a plain `store retire` fails while it is true.
- **Cost and limits:** one more field in the API. The audit still does not name such a store.
- **Test:** `UnreachableStoreTest.retirementAfterAForcedOneFailsWhileTheStoreIsCutOff`.
