# K1 and K2: a merged operation on an older disk counted twice

**Found by** the disaster simulation: seed 39 at a404ead3, seeds 18 and 114 at 160095f1, and seed 7741523 at 6f892318.

**How it showed.** After a salvage, a balance differed from its history: by 8, 4 and 2 in the first three seeds.

**Cause of seed 39.** The archive had branch A at positions 45 to 49, and continued with branch B, which the shard had merged
from 45. A second rollback destroyed the log with the shard's last event. The surviving log had all of B, including a delivery
of 8 at position 45. `PageEvidence` used a log without the last event only in a gap, and only if it had the history's last
operation. So the delivery was taken as unmerged, although the shard's terms showed that the reporting leader had recorded it.
Seed 7741523 has the same omission in a gap, where `isEarlierBranch` discarded the whole log because its clock was set back.

**Cause of seeds 18 and 114.** Two hubs had different branches. `ForkedRange.selectMergedBranch` took the rolled-back branch's first
sale (5 units at position 21; 2 at position 141) for a shared prefix, because the merged branch had no operation at that or a lower
position. That commit kept no terms. Since they were added, `ReportedTerms.isRolledBack` excludes such a sale, so only a test was missing.

**Fix.** `PageEvidence.createPrefixRecord` assumes that the shard has merged a page through its last operation that
`ReportedTerms.isConfirmed` accepts. A clock that is set back can imitate that, so the history must also have that operation, or a
rolled-back branch before it, or end before it.

**Reruns.** Seed 39 passes at a404ead3 with this change alone. Seeds 18 and 114 cannot be rerun with terms, which change their schedules;
their directed test fails once `selectMergedBranch` ignores the terms. Seed 7741523 was not rerun; its directed test follows the earlier
diagnosis. Disaster seeds 5000 to 5099 pass at b2dcf48b.

**Cost and limits.** No format changes. The result is still an estimate, which the merged log overrules. Seed 7730269 of K2, in which
only a Raft log holds a gift-card request without its decision, is not fixed.

**Tests.** `ArchiveForkTest.mergedSaleThatAJoinedHistoryLacksCountsOnceFromADiskWithoutTheLastEvent`, and in `DestroyedBranchTest`
`mergedSaleInAGapCountsOnceFromAnOldCopyWhoseClockWasSetBack` and `rolledBackSaleAtOneHubIsNotTakenForAPrefixOfTheMergedBranch`.
