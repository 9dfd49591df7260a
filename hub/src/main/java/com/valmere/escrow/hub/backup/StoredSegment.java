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
 */
record StoredSegment(long sequence, long createdAtMs, boolean isSeal, String endReason, LogSlice slice) {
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
     * Returns whether {@code log} has committed this segment's last entry. Throws if the log no longer records that entry's
     * range.
     */
    boolean isPrefixOf(CommittedLog log) {
        if (getLastIndex() > log.getCommitIndex()) {
            return false;
        }
        EntryRange range = log.findRange(getLastIndex());
        if (range == null) {
            throw new BackupUnavailableException("the repository ends at index " + getLastIndex()
                    + ", which is too old to compare with the shard's log. Enable the backup with an empty repository");
        }
        return isSameRange(range, getLastRange());
    }

    /** Ignores the first index, which a log that was reset to a snapshot may have raised. */
    static boolean isSameRange(@Nullable EntryRange first, @Nullable EntryRange second) {
        return first != null
                && second != null
                && first.getTerm() == second.getTerm()
                && first.getId() == second.getId();
    }
}
