# K6: restored hubs accepted new items and repeated signups

- **Found:** it was a documented limit of the restore.
- **How it showed:** a new item took a lost item's catalog index, and one account was signed up twice.
- **Cause:** the restored ledger treated its catalog and its accounts as complete.
- **Fix:** from format version 3, while a store is replaying, a shard refuses new items until the catalog is recovered, and
  signups until a resync restarts a store.
- **Cost and limits:** after a move of the hubs, an unreachable store causes the same refusals until the others are resynced. The
  items and signups of a store that `--stores` left out are not protected.
- **Tests:** `itemCreatedBeforeTheResyncDoesNotReplaceALostOne` and `signupIsNotAcceptedTwiceBeforeTheResync` of `RestoreKnownIssuesTest`.
- **Changed tests:** the first of these, `ResyncTest.storesSurviveTheRecreationOfItemsThatTheyKnow` and
  `CompleteReadTest.repeatedImportsKeepTheirIdsAfterARestore` now send the catalog step's requests.
  `HubRestoreTest.signupThatBothLedgersAcceptedIsListed` repeats its signup after a partial resync. No assertion changed.
