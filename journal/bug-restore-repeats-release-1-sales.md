# A restore made a feed consumer book the sales of release 0.1.0 twice

- **Found by** an independent tester, a model.
- **Symptom.** A consumer reads 5 sales from 0.1.0. The chain is upgraded, and restored from a backup that lacks them. The consumer follows the
  409's cursor, skips known ids, and has 10 sales. Release 0.2.0 did not do this.
- **Cause.** `RestoreDetector` rewinds a cursor to the backup, because a rolled-back store can reuse positions. Release 0.1.0 derived an id from
  the position, and later releases derive it from the request.
- **Rejected.** Repeating the ids of 0.1.0: its cursors equal those of 0.2.0, so no hub knows which ids a consumer has. Not rewinding: the feed
  then omits every operation at a reused position.
- **Fix.** If the backup has format version 1, the rewound cursor remembers how far it had read. Up to there, the feed omits an operation that was
  recorded below format version 3 and before the restore.
- **Cost.** A flag in the restore's record, at format version 3. Until it has caught up, such a cursor has about 3 more characters a store.
- **Open.** An old cursor has only positions, so it cannot say which operations were read.
  - An operation that a salvage or a second restore moves to a new position comes under a second id:
    `known_issues/second_restore_repeats_release_1_sales.py`. By reading, so does one whose time is later than the restore's.
    An attempt gave each salvaged operation its original position as an offset, and compared that with the cursor. It passed this scenario. But a
    consumer that had read past a rebuild's gap then missed all 5 sales with which an old disk filled that gap after the restore, so it was dropped.
  - A store that is rolled back to an old disk, and sells before the hubs are restored, has those sales omitted at the positions that were read:
    `known_issues/feed_omits_release_1_branch.py`. This fix caused that, and no exact fix exists. Whether the consumer read those positions before or
    after the rollback, its cursor, its ids, the backup and the store's disks can be the same. Only in the first case must the feed deliver the sales.
  - The fix stays, because the old bug was worse. It doubled a consumer's sales after every restore of such a backup, which 0.2.0 did not. The omission
    also needs a rollback, and 0.2.0 fails the same scenario with the same 5 sales. The ledger is right either way. The 409's `detail` says that its
    cursor omits operations, and when to reload the balances.
- **Tests.** `regressions/restore_repeats_release_1_sales.py` and `FeedCursorTest.sparseTextKeepsTheReadPositionUntilItIsReached`.
  `regressions/release_1_store_reuses_positions.py` checks that sales after the restore are not omitted.

## Format 4

The redesign dropped the omission, which traded this bug for `feed_omits_release_1_branch.py`. It was also wider than before: a lossy restore
rewinds a cursor to the start, so a copy of any release repeated every operation that was read from 0.1.0.

The two scenarios differ in one fact that nothing recorded: which release wrote the store's events. A cut-off store stayed at format version 1
on any release, because it waited for the shards' versions. No hub of this release serves such a store, so it now rises to version 3 as soon as its
three nodes support that. An operation below version 3 is then one that an old release recorded, and the feed omits those that the cursor has read, with no clock
and no flag in the ledger. The cursor forgets a store's read position at its first later operation. All four scenarios are regressions now.

| Rejected | Why |
|---|---|
| 0.3.0's comparison with the restore's time | It omits the sales of a store that was rolled back before the restore. |
| The store's position at its upgrade, carried by its reset | As exact, but new state in the store, the protocol and the ledger. |

- **Cost.** A store of 0.1.0 or 0.2.0 that is upgraded before the hubs, against the runbook, can be partitioned until they follow.
- **Undecidable.** The store is rolled back, and records again, while an old release still runs it, or while one of its nodes has not started since the upgrade.
  Whether the consumer read those positions before or after the rollback, its cursor and all disks are equal. The feed omits them, and the 409 says to reload the balances.
