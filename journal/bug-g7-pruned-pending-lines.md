# G7: a repair after a prune dropped pending delivery lines

- **Found:** by an independent tester. 40 pending units were never booked after a prune and a resync.
- **Cause:** a restart point has only the lines of unpruned history, and replaced the store's own.
- **Fix:** a prune stops before a store's first unresolved line. For history that an earlier release has pruned, a store keeps
  its own lines if the salvage finds no other branch. After a fork, it keeps those that no branch has resolved: the restart point
  lists the resolutions, whose identities even pruned history has, and the lines of deliveries that another branch booked directly. A salvage
  also keeps the resolution of such a line.
- **Cost:** an unresolved line keeps its store's later history from being pruned. A restart point of a pruned history grows by 20 bytes for each resolution.
- **Tests:** `IntactStoreRepairTest.pendingLineOutlastsAPrune`, `PrunedPendingLineTest` and `ForkedPendingLineTest`. One run on real processes
  pruned with release 0.2.0, upgraded, and salvaged an old copy.
- **With `--from`:** the salvage read only a disk's events, although its state has the lines. It now sends those whose deliveries the hubs
  had archived from that log, and the shards keep the pruned ones in a merge record. Every later restart point, and the booking for a retired store,
  includes those that the history has not resolved. The record is a new kind of version 3, and a retired store's status now reads its merge records.
  Test: `ForkedPendingLineTest.prunedLineOutlastsARebuildFromDisks`.
- **Still open:** a rebuild without disks loses a line that release 0.2.0 has pruned. No fix is possible: two deliveries that differ only in their
  pending lines leave equal pruned blocks and equal sums. A damaged disk, or one that precedes an unfilled gap, restores no line, because
  the ledger may already have its units. Expected to fail:
  `ForkedPendingLineTest.prunedLineOutlastsARebuild`.
- **Limit:** if a till repeated the delivery on a branch that knew the item, and release 0.2.0 pruned that branch, the old copy's line is booked too.
  That pruned block equals the one of a delivery that was pending on both branches.
