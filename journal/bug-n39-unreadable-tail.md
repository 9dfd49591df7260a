# N39: an unreadable sector after the last snapshot was repaired forever

**Found by** an independent tester, a model, on real processes. The fix of E3 caused it.

**Symptom.** A follower's event file had an unreadable sector in a sale that was newer than its peers' snapshots. After a
void of that sale, the node began 758 repairs in 20 s and was never ready.

**Cause.** A download read only the snapshot's prefix of a quarantined file, and the install moved that file back. The
replay wrote to the same sector. A shard's record file took the same path.

**Fix.** A file stays in place only if it is readable to its end. The install deletes quarantined files that the snapshot
does not list, since nothing has checked them.

**Cost.** A download reads each file's tail once. Not measured.

**Test.** `SnapshotTest.replacesAFileWithAnUnreadableSectorAfterTheSnapshot`.
