# Partly open: a move of the hubs was taken for a restore

- **Found by** an independent tester, a model.
- **Symptom.** The hubs were moved while a store was cut off, and another store was then rebuilt. Until the first one reconnected, an overrun had
  no compensation, and signups and new items got 409.
- **Cause.** `RestoreEvidence.recordRebuild` took any repair of a replaying store as proof of a restore.
- **Fix.** Once a store has reported that it is not ahead, a rebuild no longer rules out a move. A rebuild before any report makes the shard *assume* a
  restore. When another store then reports that it is not ahead, the shard collects evidence for another 10 s. A store that is ahead, a resync, or a
  second move makes the assumption final. The first fix covered only a rebuild after the collection, so the tester's run still failed.
- **Cost.** Format version 3, and two flags in the snapshot. If [only cut-off stores know of a restore](bug-k6-writes-before-resync.md), a rebuild no longer
  reveals it once another store has reported.
- **Test.** `PendingResyncTest.rebuildAfterAMoveIsNotTakenForARestore` and `rebuildBeforeTheFirstReportAfterAMoveIsNotTakenForARestore`.
  `reportAfterARebuildRestartsTheCollectionOfEvidence` checks a real restore.
- **Limit.** While no store but the rebuilt one has reported, the shard has no evidence, and keeps its assumption.
- **Open.** A store of release 0.2.0 sends no watermark, and so counts as ahead. Judging it by its acknowledged position was rejected by argument:
  after a real restore with idle stores, new items would then take lost items' indexes.
  `RestoresTest.moveWithACutOffStoreAcceptsNewItemsAlthoughAnotherIsAtVersion2` is expected to fail.
