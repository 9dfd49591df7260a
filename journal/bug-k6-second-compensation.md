# K6: an overrun is compensated again after a restore

- **Found by** reading the documented limits of a restore.
- **Symptom.** The overrun gets a second id. If a later salvage brought it, its notice was also sent again, under a new key.
- **Cause.** A notice was `in_doubt` only up to the store's first epoch after the restore.
- **Fix.** From format version 3, a salvage tells the shards the earliest time of the operations that it adds. If that may precede a
  restore, the notices of the store's next epoch are `in_doubt` too, by the rule that charges already follow.
- **Cost.** The rule allows for seven days of clock error, so any salvage in the week after a restore has that effect.

## The id (open)

- **Cause.** The id is the compensation's index in the ledger, and the notice's key and the feed id derive from it and its time.
- **Failed attempts.** A hash that included the store did not match, because the resync attributed the overrun to the other store.
  A hash of the key, the quantity and the sold units matched, but [gave two overruns one id](bug-new-overrun-takes-lost-id.md), and was reverted.
- **Tests.** In `StockKnownIssuesTest`, `overrunThatALateSalvageFindsIsNotifiedOnce` passes. `overrunKeepsItsCompensationIdAfterARestore`,
  `overrunKeepsItsFeedIdAndNoticeKeyAfterASecondRestore` and `twoOverrunsOfOneAccountKeepTheirIdsAfterARestore` are expected to fail.
