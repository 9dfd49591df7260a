# N13: one store's cut kept every store of a resync paused

- **Found:** by an independent tester. A healthy store answered 503 for 60 s.
- **Cause:** `Salvage.restartStores` waited for all stores after the fence.
- **Fix:** a store that does not pause or upload within 20 s is restarted in a later round of the same command.
- **Cost and limits:** after a restore, deferred claims (N11) cover that store's credits. A store whose API becomes unreachable
  during the merge, after it has paused, is [G4](bug-g4-repair-cannot-finish.md).
- **Test:** `IntactStoreRepairTest.storeThatIsCutBeforeItsFenceDoesNotStopTheOthers`.
