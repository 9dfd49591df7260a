package com.valmere.escrow.hub.backup;

import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import org.jspecify.annotations.Nullable;

/**
 * One object of a shard's log. Sequences start at 1.
 *
 * @param endReason empty, unless a {@link LogTerminator} wrote the segment
 * @param continuation of such a segment: an empty slice after an entry that the shard has committed without this repository
 */
record StoredSegment(
        long sequence, long createdAtMs, boolean isSeal, String endReason, LogSlice slice, LogSlice continuation) {
    StoredSegment(long sequence, long createdAtMs, boolean isSeal, LogSlice slice) {
        this(sequence, createdAtMs, isSeal, "", slice, LogSlice.getDefaultInstance());
    }

    boolean isEnd() {
        return !endReason.isEmpty();
    }

    long getPreviousIndex() {
        return slice.getPreviousIndex();
    }

    long getLastIndex() {
        return slice.getPreviousIndex() + slice.getEntriesCount();
    }

    EntryRange getLastRange() {
        return slice.getLineageList().getLast();
    }

    /** Returns whether the segment holds or directly follows entry {@code index} of {@code range}. */
    boolean continuesEntry(long index, @Nullable EntryRange range) {
        return index >= getPreviousIndex()
                && index <= getLastIndex()
                && isSameRange(Lineage.findRange(slice.getLineageList(), index), range);
    }

    /**
     * Returns whether {@code log} has committed this segment's last entry, and that of its continuation. Throws if the log no longer
     * records such an entry's range.
     */
    boolean isPrefixOf(CommittedLog log) {
        return hasEntry(log, getLastIndex(), getLastRange())
                && (continuation.getLineageCount() == 0
                        || hasEntry(log, continuation.getPreviousIndex(), continuation.getLineage(0)));
    }

    private static boolean hasEntry(CommittedLog log, long index, EntryRange expectedRange) {
        if (index > log.getCommitIndex()) {
            return false;
        }
        EntryRange range = log.findRange(index);
        if (range == null) {
            throw new BackupUnavailableException("the repository ends at index " + index
                    + ", which is too old to compare with the shard's log. Enable the backup with an empty repository");
        }
        return isSameRange(range, expectedRange);
    }

    /** Ignores the first index, which a log that was reset to a snapshot may have raised. */
    static boolean isSameRange(@Nullable EntryRange first, @Nullable EntryRange second) {
        return first != null
                && second != null
                && first.getTerm() == second.getTerm()
                && first.getId() == second.getId();
    }
}
