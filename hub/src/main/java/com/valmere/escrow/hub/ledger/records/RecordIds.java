package com.valmere.escrow.hub.ledger.records;

/** Numbers the records of a shard's lists, so that ids are unique across shards and rise within one. */
public record RecordIds(int shard, int shardCount) {
    public long getId(long index) {
        return (index + 1) * shardCount + shard - 1;
    }

    /** Returns the index of the first record whose id exceeds {@code id}. */
    public long getIndexAfter(long id) {
        return Math.max(0, id - shard + 1) / shardCount;
    }
}
