# E4: a truncated, deleted or unopenable event file was never repaired

**Found by** an independent tester, a model, on real processes.

**Symptom.** A leader whose sealed event file was truncated or deleted kept leading, and none of 50 sales reached the
ledger. A node whose file failed to open with EIO exited at each start.

**Cause.** Only a failed checksum or a failed read counted as damage. The other errors were plain `IOException`s.

**Fix.** `LogFiles` reports an early end of file, and the absence of a file that it has not deleted itself, as
corruption. A snapshot does the same for a short file. `LocalDisk` treats an existing, permitted file that fails to open
twice, while its directory opens, like a file of unreadable sectors, so the Raft log and the archive handle it too.

**Cost.** None.

**Tests.** `EventLogTest.aTruncatedOrDeletedFileIsReportedAsCorruption` and `aFileThatExpiresUnderAReaderIsNoCorruption`;
`LocalDiskTest.treatsAFileThatCannotBeOpenedAsUnreadable`.
