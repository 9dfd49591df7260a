package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.wire.RecordIdSkip;
import java.util.ArrayList;
import java.util.List;

/** Numbers the records of one of a shard's lists, so that ids are unique across shards and rise within one. */
public final class RecordIds {
    /** The fewest numbers that a restore skips. */
    private static final long MIN_SKIP_COUNT = 1 << 20;

    private final int shard;
    private final int shardCount;

    /** In ascending order of both fields. */
    private final List<RecordIdSkip> skips = new ArrayList<>();

    public RecordIds(int shard, int shardCount) {
        this.shard = shard;
        this.shardCount = shardCount;
    }

    /** Returns the numbering of another, empty list of this shard. */
    RecordIds createSibling() {
        return new RecordIds(shard, shardCount);
    }

    public long getId(long index) {
        return (index + getOffset(index) + 1) * shardCount + shard - 1;
    }

    /** Returns the index of the first record whose id exceeds {@code id}. */
    public long getIndexAfter(long id) {
        long number = Math.max(0, id - shard + 1) / shardCount;
        long index = number;
        for (RecordIdSkip skip : skips) {
            if (index >= skip.getFirstIndex()) {
                index = Math.max(skip.getFirstIndex(), number - skip.getOffset());
            }
        }
        return index;
    }

    /** Returns whether {@code id} is one of this shard's that a restore has skipped. */
    public boolean isSkipped(long id) {
        return id >= getFirstId() && id % shardCount == shard - 1 && getId(getIndexAfter(id - 1)) != id;
    }

    private long getFirstId() {
        return shardCount + shard - 1L;
    }

    /**
     * Skips the ids that a lost ledger may have issued from {@code nextIndex} on. An incarnation is a Unix time in milliseconds, and a
     * list gains less than one record a millisecond on average, so numbers from {@code incarnation} on are unused, even if this
     * backup was restored before. {@link #MIN_SKIP_COUNT} covers a clock that was set back.
     */
    void skipLostIds(long nextIndex, long incarnation) {
        long offset = Math.max(incarnation - nextIndex, getOffset(nextIndex) + MIN_SKIP_COUNT);
        skips.removeIf(skip -> skip.getFirstIndex() == nextIndex);
        skips.add(RecordIdSkip.newBuilder()
                .setFirstIndex(nextIndex)
                .setOffset(offset)
                .build());
    }

    List<RecordIdSkip> getSkips() {
        return skips;
    }

    void restoreSkips(List<RecordIdSkip> savedSkips) {
        skips.addAll(savedSkips);
    }

    private long getOffset(long index) {
        long offset = 0;
        for (RecordIdSkip skip : skips) {
            if (index >= skip.getFirstIndex()) {
                offset = skip.getOffset();
            }
        }
        return offset;
    }
}
