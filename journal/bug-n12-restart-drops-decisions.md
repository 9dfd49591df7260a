# N12: a resync dropped pending signups and gift-card issues

- **Found:** by an independent tester, who cut an intact store around the fence. A retried signup got 409
  `already_exists`, and one issue funded two cards.
- **Cause:** `SessionCommands.restartSession` cancelled the decisions, and `StoreState.restartFrom` dropped the intents.
- **Fix:** at version 3 both survive a restart. The store logs the intents that are still undecided again when it is
  connected, and a salvage does not count a stopped disk's copy of them as accepted.
- **Cost and limits:** a restarted session keeps its decisions until the store reconnects.
- **Test:** `IntactStoreRepairTest.pendingIntentsAreAppliedOnce`.
