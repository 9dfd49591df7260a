# G13: a gap that release 0.1.0 left was merged twice

**Found by** an independent tester, a model.

**How it showed.** Release 0.1.0 rebuilt a store whose last report had no history. After the upgrade its disks were salvaged. Stock and a
gift card were debited again, and the supplier got a charge under a second key.

**Cause.** Version 1 kept no event at the shard's cursor, and `PageEvidence` assumed nothing without one.

**Fix.** A log's operations in such a gap count as merged if the log continues the history, and they were recorded before that rebuild.

**Cost and limits.** Nothing can prove that the disk has the merged branch, so the operations are still listed as uncertain. One that
release 0.2.0 has already added again is not subtracted.

**Test.** `PageEvidenceTest`.
