# K4: a salvage lacked the evidence that pruning or expiry had deleted

**Found by** a review of the documented limits, by a model.

**Symptom.** A salvage omitted a sale whose till reused a pruned sequence. It also booked a truncated request whose refusal had expired.

**Cause.** Pruned history kept identities, but no requests, so a retry and a reuse looked the same. Refusals are never archived.

**Fix.** `escrow prune` refuses to run while the hubs list `unmerged_operations` of a store. A pruned block also keeps a 32-bit hash of
each of its latest requests. A log's request without such a hash is certainly another one, and is salvaged. An equal hash proves nothing,
so that operation is still left out and named.

From format version 3, a store keeps hashes of its last 16,384 refused requests beyond their outcomes, which settle a truncated request.

**Rejected.** A hash of every pruned request would make a pruned history grow for ever. A digest of each range of sequences shows that some
request differs, but not which.

**Still open.** Under an identity that release 0.2.0 has pruned, or that precedes a store's last 130,000 pruned operations, the hubs hold the
same bytes after a retry as after a reuse. The command names those operations, and exits 1. The same holds for a truncated request whose
refusal has expired and is not among the last 16,384: the disks equal those of a store on whose lost branch it was accepted. The salvage books
and prints it. Only unbounded state would decide either case.

**Cost.** Up to 512 KiB of archive for each store, and a prune decodes each block twice. A store's snapshot grows by up to 128 KiB.
No store's history is pruned until a store with
`unmerged_operations` is salvaged.

**Tests.** `PruneRefusalTest`, `PruningTest.prunedBlockKeepsHashesOfItsLatestRequests`,
`RepairKnownIssuesTest.saleUnderAnIdentityOfPrunedHistoryIsSalvaged` and `retryOfASaleInPrunedHistoryCountsOnce`, and `ExpiredRefusalTest`. Expected to fail:
`PruningTest.reuseOfAnIdentityThatWasPrunedWithoutHashesIsDetected` and `EventLogTest.aRefusalOutlastsAnyNumberOfLaterOnes`.

## Failed attempt: keep every refusal

A prototype removed the limit on the refusals' hashes, and `aRefusalOutlastsAnyNumberOfLaterOnes` passed. One run of an `EventLog` on a shared machine gave:

| Refusals in the store's life | JVM heap | Snapshot | Capture of each snapshot, which blocks the event loop |
|---|---|---|---|
| 1 million | 48 MB | 8 MB | 0.2 s |
| 10 million | 278 MB | 80 MB | 2.2 s |
| 30 million | 1,083 MB | 240 MB | 6.1 s |

A store takes a snapshot every 20,000 entries, and its leader timeout is at most 1 s. Enough refused sales would therefore cause elections for the rest of the
store's life, which is worse than the bug. The prototype was discarded.

No bounded state is exact. A till chooses its identities and requests freely, and any refused one may be in an absent node's log. So the state must distinguish
all sets of refusals, which takes at least one bit for each. A compact array would avoid the pauses, but not the growth of the heap and the snapshot.
An append-only file of hashes would cost only disk space. It needs a transfer with the snapshots and its own damage handling, and was not built.
