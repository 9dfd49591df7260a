# A restore repeats the revision of a cleared record under a new feed id

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** A row of 0 cleared a lost store's record, and two salvages revised it by 20 units each. After a restore, one salvage revised it by 40
  under a third id. A consumer's adjustments summed to -20, and the ledger's to -60. The ledger is right. A restore from before the retirement also
  repeats the row and its revision as one adjustment.
- **Cause.** `ClearedRecords.reviseRow` books one adjustment for each merge, so the entries depend on how the disks are grouped. The revisions came with
  [an earlier fix](bug-cleared-record-deducts-late-sales.md), which stays because the ledger itself is wrong without it.
- **Failed attempt.** An id from the row's cumulative change does not depend on the grouping, but the quantity still does. With one salvage before the
  restore and two after it, one id had the quantities 40 and 20, and the consumer's sum was -40.
- **Not attempted.** The feed could reverse the previous revision and then book the whole new one, each under the id of its cumulative change.
- **Test.** `known_issues/restore_repeats_row_revision.py` is expected to fail.
