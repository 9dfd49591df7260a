# A restore loses the revision of a partitioned store's find (open)

- **Found by** an independent tester of the fixes, a model, on real processes. The same histories pass without a restore.
- **Trigger.** The hubs' backup has a mistyped count of store A and a find of store B. While B is cut off, A's correction revises the find. The hubs
  are restored before B reconnects.
- **Symptoms.** The tests are in `ResyncedCountTest`, and are expected to fail. `aCorrectionRevisesThePartitionedStoresFindOnce` is their control.

  | Correction | B counts in its cut | Result | Test |
  |---|---|---|---|
  | 40 to 10 | Yes | The balance is 40 instead of 33. The item is not named. | `aResyncCancelsAFindThatPrecedesAnUndecidedCount` |
  | 40 to 10 | No | `found_cancelled` repeats under new ids, so a consumer has 26 instead of 33. The item is not named. | `anUndeliveredCancellationKeepsItsFeedId` |
  | 2 to 40 | Yes | A consumer has 50 instead of 43. The item is named only until a second restore. | `anUndecidedCountRepeatsNoRestoredFindInTheFeed` |

- **Cause.** Only the finding store keeps the revision of a find, and B never received it. If B is resynced first, its count resets its kept finds, so the
  repeated correction has nothing to cancel. Without a count, `Counts.applyFindRevisions` queues a new cancellation, whose parts get other ids. After an upward
  correction the find stays cancelled, and B's count adds the same units under its own id.
- **Fix.** None.
