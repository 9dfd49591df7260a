# A stock row that its store had missed still doubled stock, and the audit passed

- **Found by** an independent tester, a model.
- **Symptom.** After a restore, a row was repeated that its cut-off store had never received. The balance was 100 for 50 if
  `resync --catalog-only` took two runs, and in 2 of 10 single runs.
- **Causes.** The resync copied a store's merged records only in its first copy, and only if that store knew of fewer hub changes than
  the hubs or a selected store. A late store learned the raised count from the restored hubs, and `--stores` omitted the stores that knew more.
  Also, a store committed its merged position up to 30 s late, so an early resync found no merged record.
- **Not traced.** The single run failed once more in about 20 on real processes. The store listed its merged record then, so the late commit
  does not explain that failure. The comparison of counts is suspected, but its inputs were not captured. A delayed reply that
  raises the store's count could not be provoked, and 80 simulated timings passed.
- **Attempt.** Comparing the counts of all reachable stores passed the tests, but still depended on those inputs.
- **Fix.** Every resync copies the merged records of each replaying store that it examines. That also covers a row of which no store has heard.
  A partitioned session commits its merged position within 2 s. The audit also names an item that the store moved only after that position.
- **Cost.** Each resync scans a replaying store's log again, and sends a record for each item that it has moved since the backup: up to 65 million in
  the largest chain, which was not measured. A store commits at most one more command for each partitioned session. The audit names more correct items.
- **Open.** A store that crashes before that commit, or that misses an acknowledgement, knows too low a position. No surviving state tells
  whether the row followed the later operations, so the audit names the item.
- **Tests.** In `RestoreKnownIssuesTest`: `missedStockRowHasItsOriginalEffectIf*`, `stockRowThatIsRepeatedSoonAfterACutHasItsOriginalEffect`,
  `repeatedStockRowOfWhichNoStoreHasHeardHasItsOriginalEffect` and `stockRowThatFollowedAnUncommittedAcknowledgementIsNamed`.
  `stockRowThatFollowedAnUncommittedAcknowledgementHasItsOriginalEffect` is expected to fail.
