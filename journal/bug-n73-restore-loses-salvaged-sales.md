# N73: a restore lost the sales that a salvage had merged after the backup

- **Found by** an independent tester, a model.
- **Symptom.** 20 of 21 acknowledged sales were gone. The resync exited 0, and the audit passed.
- **Cause.** A node deleted a preserved log as soon as it was salvaged, so only the hubs had those operations. The search for missing positions
  skipped a store whose history ended with salvaged operations.
- **Fix.** A node keeps a salvaged directory for the log's retention period. If a shard has no restart point that names it, that is a finding,
  and the next salvage reads it again. If the lost salvage had added operations of another log, and the resync has no other log of that store,
  it records the positions as missing and exits 1.
- **Cost.** A preserved directory occupies its disk seven days longer.
- **Limits.** A salvaged operation has another position in its log, so any other log of the store ends that report, even if the lost salvage
  had read several. The report is a false alarm if the backup had the other branch. Files of truncated entries are not kept, and neither is a
  directory that release 0.2.0 salvaged.
- **Tests.** `SurvivingDiskSalvageTest.restoredHubsSalvageAPreservedBranchAgain` and `resyncFailsWithoutTheDiskOfAnEarlierSalvage`.
  `DamagedLogTest.aForkedLogFailsTheAuditUntilItIsSalvaged` expected the immediate deletion, which is this bug, and now lets the period pass first.

**`--from` skipped such a log.** A second tester gave the store's intact disks to `store rebuild --from` after the restore, and 20 of 21 sales were still
lost. `StoppedDirectories` now also reads the salvaged directories. `from_reads_salvaged_log.py` shows it. Disks whose salvaged operations were pruned since are untested.
