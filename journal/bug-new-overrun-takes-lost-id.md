# After a restore, a new overrun takes a lost compensation's id

- **Found by** an independent tester of the fixes, a model. It was a regression of [K6's derived ids](bug-k6-second-compensation.md), and never released.
- **Symptom.** An overrun that the lost ledger never merged got the id, feed id and notice key of an equal, repaid one. A consumer that
  skips known ids dropped it.
- **Cause.** The id was a hash of the key, the quantity and an item's sold units. Accounts have no sold units, and write-offs do not change them.
- **Failed attempt.** Limiting the derived ids to items left the case of write-offs.
- **Fix.** The derived ids are reverted. An overrun's store and quantity depend on the merge order, which a restore loses, so its content
  does not identify it. A restored shard skips every id that the lost one may have issued.
- **Cost.** An overrun that is compensated again after a restore has a second id, as in 0.2.0. Its notice is `in_doubt`.
- **Tests.** The four `unmerged…` tests of `StockKnownIssuesTest`, and `newOverrunDoesNotTakeTheIdOfAnEqualOneThatTheResyncOmits`.
