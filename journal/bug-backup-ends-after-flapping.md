# The backup never resumed after an outage with a flapping hub

- **Found by** an independent tester, a model, on real processes.
- **Symptom.** After 330 reconnections in an outage of the repository, every leader reported "too old to compare", and refused all writes.
- **Cause.** The fence compares the range of the repository's last entry with the log's, and a snapshot keeps 256 ranges.
- **Fix.** `mark_backup_stalled` has the ranges from the last known upload on, and the ledger keeps them. The fence stays exact, also for an old copy. A leader whose log has the entries
  but not their range continues with a snapshot.
- **Cost.** A few ranges in the ledger's snapshot.
- **Open.** A disabled backup records no stall, so after as many ranges only an empty repository can be enabled.
- **Tests.** `RepositoryFaultTest.theBackupResumesAfterMoreElectionsThanASnapshotRecords` and `anOldCopyUploadsNothingAfterAsManyElections`.
