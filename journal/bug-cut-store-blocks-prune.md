# One cut-off store blocked the whole chain's prune

- **Found by** an independent tester, a model, which saw it three times in soaks.
- **Symptom.** `prune` refused with "the ledger has merged history that has not reached the archive" until the store reconnected. With 1,800
  stores, some store is nearly always cut off.
- **Cause.** Reports run ahead of uploads, so a cut under load leaves merged operations that no archive has. The prune required an exact audit of every key.
- **Fix.** The prune's audit sums what the archive has, and omits the keys of the later reports, which the shard's undo log holds. The checkpoint has only
  archived history, so a later audit still finds a difference in those keys. `escrow audit` is unchanged, and names the store.

| Option | Verdict |
|---|---|
| Compare only the hubs' archives with each other | A large chain would nearly never compare its ledger before a deletion. |
| Add the undo log's sums to the history's | The archive can end within a report, so each shard would need its own further cut. |
| Omit the keys of those reports | **Chosen.** |

- **Cost.** Those keys are not compared before that deletion. Freezing a ledger copies the references of the undo log, which was not measured. The prune still refuses if the undo log lacks
  the reports: for a store of 0.3.0, or after the log has reached its memory limit.
- **Test.** `AuditTest.aStoreThatIsCutOffWithUnarchivedSalesDoesNotPreventPruning`. `auditNamesAStoreWhoseMergedHistoryIsNotArchived` asserted the refusal, which was the bug.
