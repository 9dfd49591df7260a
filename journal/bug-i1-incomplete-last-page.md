# I1: the feed and the discrepancies claimed to be complete

**Found by** an independent tester, a model.

**How it showed.** With two shards, 14 of 15 last pages had an empty `lagging_stores` and lacked a merged delivery, and
10 of 30 lists lacked a merged excess return. After a resync, a refilling node ended the feed after 0 of 500 sales.

**Cause.** `FeedEndpoint` and `MergedHistoryBarrier` asked one shard, but a store reports to each shard separately. The
feed also ignored a session at a restart point.

**Fix.** `MergedPositions` takes the highest position of all shards. At a restart point it takes the end of the history
that the rebuild merged.

**Cost.** A last page and the list of discrepancies ask every shard, and need a quorum of each.

**Test.** `CompleteReadTest`: `feedNamesAStoreThatOnlyOneShardHasMerged`,
`discrepanciesWaitForHistoryThatOnlyOneShardHasMerged` and `feedNamesAResyncedStoreWhoseHistoryTheNodeLacks`.
