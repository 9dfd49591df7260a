# K6: an overrun is compensated again after a restore

- **Found by** reading the documented limits of a restore.
- **Symptom.** The overrun gets a second id. If a later salvage brought it, its notice was also sent again, under a new key.
- **Cause.** A notice was `in_doubt` only up to the store's first epoch after the restore.
- **Fix.** From format version 3, a salvage tells the shards the earliest time of the operations that it adds. If that may precede a
  restore, the notices of the store's next epoch are `in_doubt` too, by the rule that charges already follow.
- **Cost.** The rule allows for seven days of clock error, so any salvage in the week after a restore has that effect.

## The id

- **Cause.** The id was the compensation's index in the ledger, and the notice's key and the feed id derived from it and its time.
- **Fix.** From format version 3, all three derive from the key, the quantity, an item's sold units, and the number of equal overruns
  before it. A salt changes at each restore, and only an item's overrun in a replayed epoch uses the backup's.
  The notice stays `in_doubt`, but the receiver's records now have its key.
- **Failed attempt.** An id that included the store did not match, because the resync attributed the overrun to the other store.
- **Regression,** found by a tester, a model, and fixed. An account's unmerged overrun took the id of an equal one that credits had repaid,
  so a consumer dropped it. Accounts and cards have no total that separates the two, so they get a new id after a restore. By reading, an
  item's ids can still coincide if its sold units did not change between two equal overruns, as when the second is a write-off.
- **Cost.** Ids have 15 digits and do not rise. Each compensation takes one more lookup and record in the record file.
- **Still open.** A resync that joins two overruns, or finds another quantity, gives a new id. So does one of an account, a card, or an overrun
  from before the upgrade.
- **Tests.** In `StockKnownIssuesTest`: `overrunThatALateSalvageFindsIsNotifiedOnce`, `overrunKeepsItsCompensationIdAfterARestore`,
  `overrunKeepsItsFeedIdAndNoticeKeyAfterASecondRestore`, the three `unmerged…` tests and
  `newOverrunDoesNotTakeTheIdOfAnEqualOneThatTheResyncOmits`.
  `twoOverrunsOfOneAccountKeepTheirIdsAfterARestore` is expected to fail.
