# G7: a repair after a prune dropped pending delivery lines

- **Found:** by an independent tester. 40 pending units were never booked after a prune and a resync.
- **Cause:** a restart point has only the lines of unpruned history, and replaced the store's own.
- **Fix:** a prune stops before a store's first unresolved line. For history that an earlier release has pruned, a store keeps
  its own lines if the salvage finds no other branch.
- **Cost and limits:** an unresolved line keeps its store's later history from being pruned. A line that an earlier release has
  pruned is still lost by a rebuild, or by a salvage of a forked store.
- **Test:** `IntactStoreRepairTest.pendingLineOutlastsAPrune`.
- **Still open:** after a rebuild without disks, no copy of such a line exists. A forked store still has it, but keeping it would book it
  twice if the other branch has resolved it, and a restart point lists no resolutions. `PrunedPendingLineTest` offers a store such a restart point,
  and is expected to fail.
