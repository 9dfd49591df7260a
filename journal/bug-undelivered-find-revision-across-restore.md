# A restore loses the revision of a partitioned store's find (open)

- **Found by** an independent tester of the fixes, a model, on real processes. The same histories pass without a restore.
- **Trigger.** The hubs' backup has a mistyped count of store A and a find of store B. While B is cut off, A's correction revises the find. The hubs
  are restored before B reconnects.
- **Symptoms.** The tests are in `ResyncedCountTest`, and are expected to fail. `aCorrectionRevisesThePartitionedStoresFindOnce` is their control.

  | Correction | B counts in its cut | Result | Test |
  |---|---|---|---|
  | 40 to 10 | Yes | The balance is 40 instead of 33. | `aResyncCancelsAFindThatPrecedesAnUndecidedCount` |
  | 40 to 10 | No | `found_cancelled` repeats under new ids, so a consumer has 26 instead of 33. | `anUndeliveredCancellationKeepsItsFeedId` |
  | 2 to 40 | Yes | A consumer has 50 instead of 43. | `anUndecidedCountRepeatsNoRestoredFindInTheFeed` |

- **Cause.** Only the finding store keeps the revision of a find, and B never received it. If B is resynced first, its count resets its kept finds, so the
  repeated correction has nothing to cancel. Without a count, `Counts.applyFindRevisions` queues a new cancellation, whose parts get other ids. After an upward
  correction the find stays cancelled, and B's count adds the same units under its own id.
- **Attempt.** The repeated correction cancelled the find at once, under the find's next decision id. Only the second test passed. That is not exact either:
  the lost ledger may have deferred or split its cancellation, so the same id could get another quantity. An exact fix needs each revision's ids and quantities
  at the correcting store too, and must apply them before any store replays.
- **Mitigation.** The resync and the audit named only the third case. They now also name the first two, until B counts the item:
  `anUndeliveredCancellationIsNamedUntilItsStoreCounts`. No store keeps that mark, so a second restore of the same backup can lose it.
- **Cost.** The audit also fails for such an item if its balance and its feed entries happen to be right.
