# A stall after a prefetch ended a healthy lease

- **Found by** an independent tester, a model, that checked the fix of [K14](bug-k14-stalled-processes.md) on real processes.
- **Symptom.** A till sent a prefetch and its sale, and all nodes stalled for 1.3 s. The sale got 409 `partitioned` on a healthy link, 8 of 8 times.
- **Cause.** Only a sale's timer detected a stall. The prefetch's timer ended the lease before the leader had read the shard's answer.
- **Fix.** Both use `BorrowTimer`, which waits 500 ms more after a stall.
- **Cost.** A prefetch detects a cut 500 ms later if the leader has also stalled.
- **Test.** `BorrowLatencyTest.aPrefetchSurvivesAStallOfAllNodes`.
