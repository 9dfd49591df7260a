# A restore lost the revision of a partitioned store's find

- **Found by** an independent tester of the fixes, a model, on real processes. The same histories pass without a restore.
- **Trigger.** The hubs' backup has a mistyped count of store A and a find of store B. While B is cut off, A's correction revises the find. The hubs
  are restored before B reconnects.
- **Symptoms.** The tests are in `ResyncedCountTest`. `aCorrectionRevisesThePartitionedStoresFindOnce` is their control.

  | Correction | B counts in its cut | Result | Test |
  |---|---|---|---|
  | 40 to 10 | Yes | The balance was 40 instead of 33. | `aResyncCancelsAFindThatPrecedesAnUndecidedCount` |
  | 40 to 10 | No | `found_cancelled` repeated under new ids, so a consumer had 26 instead of 33. | `anUndeliveredCancellationKeepsItsFeedId` |
  | 2 to 40 | Yes | A consumer had 50 instead of 43. | `anUndecidedCountRepeatsNoRestoredFindInTheFeed` |

- **Cause.** Only the finding store kept the revision of a find, and B never received it.
- **First attempt.** The repeated correction cancelled the find at once, under the find's next decision id. Only the second test passed, and
  the lost ledger may have deferred or split its cancellation, so the same id could get another quantity.
- **Fix.** From the correction on, A gets a copy of each revision, and the resync repeats the copies under their feed ids. B may reconnect
  before the resync. If it has counted, the revisions are inserted before that count, which is evaluated again.
- **Cost.** Format version 3. A shard permanently keeps one record for each decision on a find, to detect a copy that conflicts with it.
- **Test.** Also `anUndeliveredRevisionKeepsItsEffectAcrossTwoRestores`, `anUndeliveredRevisionOfAResyncedFindKeepsItsEffect`, and
  `regressions/restore_loses_find_revision.py`. Two tests that required the item to be named now require the exact balance and no name.
- **Open.** The copies cannot apply if B has found the item again before the resync, if the restored shard has used their ids, or if neither store has an
  earlier revision. The item is then named until B counts it. B keeps that mark for another restore.
  `anUndeliveredRevisionBeforeAnUndecidedFindKeepsItsFeedId` is expected to fail.
