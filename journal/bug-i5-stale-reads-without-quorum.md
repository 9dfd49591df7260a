# I5: stale reads needed a quorum

**Found by** an independent tester, a model.

**How it showed.** An isolated hub answered stale reads with 503 after a restart, and `/v1/links?consistency=stale`
always did.

**Cause.** `LedgerServer` served a stale query only from a replica that had caught up since its start. The links came
only from the leader.

**Fix.** A replica without a quorum serves its committed state if that is undamaged. Stale links fall back to the
replica's sessions after 1.5 s, with a null `gateway_hub`.

**Cost.** After a restart, a stale read can be older than an earlier one.

**Test.** `CompleteReadTest.isolatedHubServesStaleReadsAfterARestart`.
