# N15: a retirement after a forced one reported success

- **Found:** by an independent tester. The command exited 0 while the ledger had none of the cut-off store's 5 sales.
- **Cause:** it tested `is_retired`, which the forced run had set.
- **Fix:** `GET /v1/stores` has `awaits_final_report`, and a plain `store retire` fails while it is true.
- **Cost and limits:** one more field in the API.
- **A plain retirement after `--lost` then timed out.** The flag stayed set, and the merged position was a generation's start, which no
  history reaches. The restart point that ends a history now clears the flag, and the command accepts that position.
  `UnreachableStoreTest.forcedRetirementIsNamedUntilItsOperationsAreBooked` shows it.
- **Test:** `UnreachableStoreTest.retirementAfterAForcedOneFailsWhileTheStoreIsCutOff`.
