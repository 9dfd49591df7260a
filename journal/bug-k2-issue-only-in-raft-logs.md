# K2: an issue that only the store's disks held was not salvaged again

- **Found:** by disaster seed 7730269.
- **Symptom:** a salvage accepted an old copy's pending gift-card issue. All archives then lost it, and the next salvage left it out.
- **Cause:** the restart dropped the pending intent, and an intent's event has no request.
- **Fix:** the restart point says whether the salvage accepted all of the log's requests in doubt. If so, the store keeps those intents
  until their events expire, and later salvages read them again. It keeps none if a log has settled one, because a later salvage
  without that log would book a refused request.
- **Cost:** a field in the store's snapshot, from format version 3.
- **Tests:** `PendingIntentSalvageTest.issueThatOnlyTheRaftLogsHoldIsSalvagedAgain` and `issueThatAnotherBranchRefusedIsNotBookedByALaterSalvage`.
