# A correction after a resync ignored a resynced find

- **Found by** a developer, a model, as a limit of [another fix](bug-backup-between-find-and-correction.md).
- **Symptom.** Of 60 unlocated units, store A counts 60, and store B finds 6. The hubs are restored from before the find, and resynced. After A's
  correction to 10, the balance was 60 instead of 54, and nothing named the item.
- **Cause.** A find's decision lacked the state that the find had met, so the restored shard could not evaluate it again.
- **Fix.** The decision has that state. `LostFinds` keeps each repeated find, and adds it to the count that a later correction revises.
- **Cost.** Format version 3. A restored shard permanently keeps one record for each repeated find and correction, and each correction reads its item's.
- **Test.** `ResyncedCountTest.aCorrectionAfterTheResyncRevisesAResyncedFind` and `regressions/correction_across_restore.py`.
- **Open.** The stored state holds only if one store's finds, and no other count or correction, followed the count. Sales and counts that equal their
  record have no decision, so their order among other stores' finds is lost. Otherwise, or if the correction is merged before the find, the item is named, even if
  its balance is right: `aCorrectionAfterAResyncedFindAndCountIsNamed`. `aCorrectionRevisesAResyncedFindThatACountFollowed` is expected to fail.
- **Also open.** An independent tester, a model, showed on real processes that the bug remains if the mistyped count equalled its record, and that nothing names
  the item. `Counts.mayRestoreFinds` runs before the resynced finds are added to that count. Such a count has no decision either, so the restored shard
  knows it only from the backup. No fix was attempted. `aCorrectionOfAnUnchangedCountRevisesAResyncedFind` is expected to fail.
