package com.valmere.escrow.hub.backup;

import com.valmere.escrow.hub.wire.LogSegment;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import org.jspecify.annotations.Nullable;

/**
 * One object of a shard's log. Sequences start at 1.
 *
 * @param metadata the fields other than the two slices
 * @param continuation of a segment that ends the log: an empty slice after an entry that the shard has committed without this repository
 */
record StoredSegment(long sequence, LogSegment metadata, LogSlice slice, LogSlice continuation) {
    StoredSegment(long sequence, LogSegment metadata, LogSlice slice) {
        this(sequence, metadata, slice, LogSlice.getDefaultInstance());
    }

    long createdAtMs() {
        return metadata.getCreatedAtMs();
    }

    boolean isSeal() {
        return metadata.getIsSeal();
    }

    /** Empty, unless a {@link LogTerminator} wrote the segment. */
    String endReason() {
        return metadata.getEndReason();
    }

    boolean isEnd() {
        return !endReason().isEmpty();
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

    /** Ignores the first index, which a log that was reset to a snapshot may have raised. */
    static boolean isSameRange(@Nullable EntryRange first, @Nullable EntryRange second) {
        return first != null
                && second != null
                && first.getTerm() == second.getTerm()
                && first.getId() == second.getId();
    }
}
