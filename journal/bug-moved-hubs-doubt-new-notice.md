# After a move of the hubs, a new compensation's notice is in doubt

- **Found by** an independent tester, a model. **Open.**
- **Symptom.** A store oversold in a cut that healed after the hubs had been moved. Its notice was `in_doubt`, although no ledger had sent it.
- **Cause.** A shard cannot tell a move from a restore, and doubts the notices of each store's first epoch after either.
- **Failed attempt.** A prototype sent the notice if no store was ahead of the backup. That also holds when the stores were restored with
  the hubs, and it then notified one overrun twice. The quantities differed, so a receiver could not have deduplicated them.
- **Tests.** `known_issues/moved_hubs_doubt_new_notice.py`, and `StockKnownIssuesTest.overrunOfAChainThatWasRestoredWholeIsNotifiedOnce`,
  which the prototype failed.
