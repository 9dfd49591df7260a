# Partly open: a move of the hubs was taken for a restore

- **Found by** an independent tester, a model.
- **Symptom.** The hubs were moved while a store was cut off, and another store was then rebuilt. Until the first one reconnected, an overrun had
  no compensation, and signups and new items got 409.
- **Cause.** `RestoreEvidence.recordRebuild` took any repair of a replaying store as proof of a restore.
- **Fix.** Once the stores' reports are collected and none is ahead, only the restart of a running store rules out a move.
- **Cost.** Format version 3. If [only cut-off stores know of a restore](bug-k6-writes-before-resync.md), a rebuild no longer reveals it.
- **Test.** `PendingResyncTest.rebuildAfterAMoveIsNotTakenForARestore`.
- **Open.** The tester's own run still fails, because its rebuild precedes every store's report:
  `rebuildBeforeTheFirstReportAfterAMoveIsNotTakenForARestore` is expected to fail. Untried: record that only a rebuild has ruled out a move, and
  collect again for 10 s when another store first reports that it is not ahead.
- **Also open.** A store of release 0.2.0 sends no watermark, and so counts as ahead. Judging it by its acknowledged position was rejected by argument:
  after a real restore with idle stores, new items would then take lost items' indexes.
  `RestoresTest.moveWithACutOffStoreAcceptsNewItemsAlthoughAnotherIsAtVersion2` is expected to fail.
