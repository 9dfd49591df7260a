# A second repair hid the positions that a backup lacks

- **Found:** by an independent tester, a model.
- **Symptom:** after the backup, a store was rebuilt and then resynced. A restore lost 20 of 20 sales, and the resync exited 0.
- **Cause:** the search for missing positions knew only where the history ended at the store's last restart.
- **Fix:** a restart point lists the last operation of each earlier generation and salvage, and the resync checks them all. The hubs derive
  that list from the history, because a second rebuild would erase one that the store keeps.
- **Cost and limit:** each restart decodes one more block for each entry. The list has the last 32.
- **Test:** `RepairCompletionTest.resyncReportsWhatTheBackupLacksOfEveryGeneration`.
