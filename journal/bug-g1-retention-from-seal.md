# G1: a backup younger than seven days lost sales

**Found by** an independent tester, a model.

**Symptom.** A store was cut off for four days, and the hubs were backed up just before the heal. A restore six days later lost
20 of 20 sales from the start of the cut, and the resync said that every operation was merged.

**Cause.** A segment expired seven days after it was sealed, even if the hubs had acknowledged it only days later. The resync
did not compare the start of the log with the end of the restored history.

**Fix.** From format version 3 on, the `Progress` command that acknowledges a sealed segment restarts its retention period. Before
the fence, a salvage looks for positions that precede the store's log, and that neither the hubs nor a `--from` log has. It prints
them, merges the rest, and exits 1. The shards store that finding, so every later run repeats it,
until `--from` covers it or `--accept-missing` deletes it. For the
operations that an earlier salvage appended, see [N73](bug-n73-restore-loses-salvaged-sales.md).

**Cost.** A store keeps the events of a cut, or from before a salvage, up to seven days longer.

**Tests.** `IdentityTest.retentionCountsFromTheAcknowledgementOfTheHubs` and
`RepairCompletionTest.resyncFailsIfNoLogHasWhatTheBackupLacks`, and for later runs
`RestoreKnownIssuesTest.repeatedResyncStillReportsMissingPositions`.

**Changed tests.** `anExpiredIdentityIsNeverAppliedAgain` and `aVoidStillRefusesItsSaleAfterTheRetentionPeriod` of `IdentityTest`
expected a segment to expire in the very command that acknowledged it, which is this bug. They now wait for an idle store's next
`Progress` command, with the same assertions.

**The audit** passed despite a stored finding, because the ledger and the archive lack the same operations. Each hub's audit now has
`incomplete_stores`, and `escrow audit` exits 1 for them. `--accept-missing` and `--from` therefore also apply to a store that was retired or
rebuilt since. Tests: `RestoreKnownIssuesTest.auditNamesAStoreWithMissingPositions` and `MissingPositionsTest`.

**Regression test.** A salvage that restarted no store omitted the stored finding, which a model found as a tester: `MissingPositionsTest`.
