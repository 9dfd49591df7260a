package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.wire.EntryRange;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The {@link EntryRange}s of a log, also of its compacted part. Confined to the event loop.
 *
 * <p>Raft identifies an entry by its index and term. After an undetected rollback, two different entries can share both,
 * but not the id of their range. Two logs that have the same range at an index are equal up to that index.
 */
public final class Lineage {
    /** The id of a range that an earlier release wrote, or whose first entry this node has not seen. */
    public static final long UNKNOWN_ID = 0;

    /** How many ranges a snapshot records. */
    public static final int RETAINED_RANGE_COUNT = 256;

    private static final int RANDOM_BIT_COUNT = 20;

    /** In index order, and never empty. */
    private final List<EntryRange> ranges = new ArrayList<>(List.of(EntryRange.getDefaultInstance()));

    private long ownRangeId = UNKNOWN_ID;

    /** Returns a new id. Ids are ordered by {@code wallTimeMs}. */
    public static long createRangeId(long wallTimeMs, RandomGenerator random) {
        return wallTimeMs << RANDOM_BIT_COUNT | random.nextInt(1, 1 << RANDOM_BIT_COUNT);
    }

    /** Returns the range of {@code ranges} that holds {@code index}, or null if they all start after it. */
    public static @Nullable EntryRange findRange(List<EntryRange> ranges, long index) {
        int count = countRangesThrough(ranges, index);
        return count == 0 ? null : ranges.get(count - 1);
    }

    public @Nullable EntryRange findRange(long index) {
        return findRange(ranges, index);
    }

    /** Records that this process, as the leader, starts a range with {@code id}. */
    public void markOwnRange(long id) {
        ownRangeId = id;
    }

    /** Returns whether this process has created every entry from {@code index} on, in one term. */
    boolean isOwnSuffix(long index) {
        EntryRange first = findRange(index);
        return ownRangeId != UNKNOWN_ID
                && getLastRange().getId() == ownRangeId
                && first != null
                && first.getTerm() == getLastRange().getTerm();
    }

    public EntryRange getLastRange() {
        return ranges.getLast();
    }

    /** Returns the range that holds {@code index}, and all later ones. */
    public List<EntryRange> getRangesFrom(long index) {
        return List.copyOf(ranges.subList(Math.max(0, countRangesThrough(ranges, index) - 1), ranges.size()));
    }

    /** Returns at most {@link #RETAINED_RANGE_COUNT} ranges, of which the last holds {@code index}. */
    public List<EntryRange> getRangesThrough(long index) {
        int count = countRangesThrough(ranges, index);
        return List.copyOf(ranges.subList(Math.max(0, count - RETAINED_RANGE_COUNT), count));
    }

    /** Replaces the ranges up to {@code index} with a snapshot's. A snapshot of an earlier release has none. */
    public void restoreRangesThrough(long index, List<EntryRange> snapshotRanges) {
        if (!snapshotRanges.isEmpty()) {
            ranges.subList(0, countRangesThrough(ranges, index)).clear();
            ranges.addAll(0, snapshotRanges);
        }
    }

    void addEntry(long index, int term, long rangeId) {
        if (rangeId != UNKNOWN_ID || term != getLastRange().getTerm()) {
            addRange(index, term, rangeId);
        }
    }

    void truncateAfter(long index) {
        ranges.subList(countRangesThrough(ranges, index), ranges.size()).clear();
    }

    void resetTo(long index, int term) {
        ranges.clear();
        addRange(index, term, UNKNOWN_ID);
    }

    /** Limits the ranges up to {@code index} to {@link #RETAINED_RANGE_COUNT}. */
    void compactThrough(long index) {
        ranges.subList(0, Math.max(0, countRangesThrough(ranges, index) - RETAINED_RANGE_COUNT))
                .clear();
    }

    private void addRange(long firstIndex, int term, long id) {
        if (id != ownRangeId) {
            ownRangeId = UNKNOWN_ID;
        }
        ranges.add(EntryRange.newBuilder()
                .setFirstIndex(firstIndex)
                .setTerm(term)
                .setId(id)
                .build());
    }

    private static int countRangesThrough(List<EntryRange> ranges, long index) {
        int count = ranges.size();
        while (count > 0 && ranges.get(count - 1).getFirstIndex() > index) {
            count--;
        }
        return count;
    }
}
