# After a move of the hubs, a new compensation's notice is in doubt

- **Found by** an independent tester, a model. **Open.**
- **Symptom.** A store oversold in a cut that healed after the hubs had been moved. Its notice was `in_doubt`, although no ledger had sent it.
- **Cause.** A shard cannot tell a move from a restore, and doubts the notices of each store's first epoch after either.
- **Failed attempt.** A prototype sent the notice if no store was ahead of the backup. That also holds when the stores were restored with
  the hubs, and it then notified one overrun twice. The quantities differed, so a receiver could not have deduplicated them.
- **Tests.** `known_issues/moved_hubs_doubt_new_notice.py`, and `StockKnownIssuesTest.overrunOfAChainThatWasRestoredWholeIsNotifiedOnce`,
  which the prototype failed.

## Why no record can decide it

Copy the stopped hubs' directories while the store is cut off. In one history the copy starts next, which is a move. In the other, the originals
first run on and send the notice, and then the store is reverted and the copy starts. All nodes have the same bytes in both, so they send the
notice in both or in neither, and the second history would get two. A marker of a clean stop is in both copies too. Only the operator knows that
the originals never ran again, and `retry` is that statement.
