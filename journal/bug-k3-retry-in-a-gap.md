# K3: a retry of a sale in a gap counted twice (partly fixed)

- **Found:** by a model, in a review of the documented limits.
- **Symptom:** a shard merged a sale, and the store lost all disks before the upload. After the rebuild, the till's retry was applied again.
- **Cause:** reports had only sums, so a restart point expired only the archived sequences.
- **Fix:** a report names each till's highest sequence among the outcomes that change that shard's sums. The home shard also gets those of
  refusals, signups and gift-card issues. From format version 3, a shard keeps them for 256 tills of each store, and every restart
  point expires them. The retry gets 410.
- **Cost:** a report grows by the name and about 8 bytes for each till that it covers. The effect on a shard's throughput was not measured.
- **Limits:** if only some of a sale's shards have merged it, the retry no longer reaches the others, so their part stays lost.
- **Still open:** [uncertain operations](uncertain-operations.md). A highest sequence does not show which lower ones a destroyed branch had, and even
  the exact set would not tell a retry from a reused sequence. The audit names those operations, and fails until the operator accepts them.
- **Tests:** `RepairKnownIssuesTest.retryOfASaleInAGapCountsOnce` and `retryOfASaleThatNoShardHasMergedIsApplied`. Expected to fail:
  `DestroyedBranchTest.saleRepeatedOnTheDestroyedBranchCountsOnce`.

**Proof for the open case.** Branch A has till t's sale 2, archived but never reported. Branch B is reported, never archived, and destroyed. In one run, t
repeats sale 2 on B, and its request 3 is refused. In another, B refuses request 2, and accepts the same basket as sale 3. The reports can cover both
requests at once, and then have equal sums, positions and highest sequences, so all surviving disks are equal. The basket was sold once in the first run, and twice
in the second. No salvage can be right in both. Reports that carry a hash of each request would separate them, but grow with the operations and not with the keys,
and each shard would have to keep the hashes until the archive has them. That was not built.
