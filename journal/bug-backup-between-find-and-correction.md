# A resync repeated or lost the revision of a backed-up find

- **Found by** an independent tester of the fixes, a model, on real processes.
- **Symptom.** The hubs' backup has a mistyped count and another store's find, but not the correction that revised the find. After the restore, a balance
  of 38 was 44 or 33 and the audit passed, a cancellation got a second feed id, or a restored find was lost.
- **Cause.** The revision had two sources. The finding store's decisions were read only at its next find. The repeated correction always cancelled, and never restored.
- **Fix.** The revisions of backed-up finds apply as soon as the resync copies the store's decisions. A decided correction leaves out the finds of a store
  with a decision on the item that is at least as recent, because a store receives its decisions in order.
- **Cost.** Format version 3. A find's decision has a time, and a restored shard keeps one more record for each store and item with a decision.
- **Test.** `ResyncedCountTest.aBackedUpFindThatALostCorrectionRevisedKeepsItsEffect`.
- **See also** [a store that was cut off at the correction](bug-undelivered-find-revision-across-restore.md), and
  [a correction after the resync](bug-correction-ignores-resynced-find.md).
