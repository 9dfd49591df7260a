package com.valmere.escrow.hub.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.BackupStall;
import com.valmere.escrow.replication.CommittedLog;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.wire.EntryRange;
import com.valmere.escrow.replication.wire.LogSlice;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Compares a repository's log with the shard's. A snapshot keeps only the last {@link Lineage#RETAINED_RANGE_COUNT} ranges, so the
 * ledger keeps those at which the uploads have stalled. Confined to the event loop.
 */
record ShardLineage(CommittedLog log, Ledger ledger) {
    /**
     * Returns whether the shard has committed the last entry of {@code segment}, and that of its continuation. Throws if it no longer
     * records such an entry's range.
     */
    boolean continuesSegment(StoredSegment segment) {
        LogSlice continuation = segment.continuation();
        return hasEntry(segment.getLastIndex(), segment.getLastRange())
                && (continuation.getLineageCount() == 0
                        || hasEntry(continuation.getPreviousIndex(), continuation.getLineage(0)));
    }

    /** @param backedUpIndex a lower bound of the repository's last index */
    BackupStall createStall(long backedUpIndex) {
        if (log.findRange(backedUpIndex) == null && findStalledRange(backedUpIndex) != null) {
            return ledger.getLastBackupStall();
        }
        Deque<EntryRange> ranges = new ArrayDeque<>();
        for (EntryRange range = log.findRange(log.getCommitIndex());
                range != null;
                range = range.getFirstIndex() > backedUpIndex ? log.findRange(range.getFirstIndex() - 1) : null) {
            ranges.addFirst(range);
        }
        LogSlice lineage = LogSlice.newBuilder()
                .setPreviousIndex(log.getCommitIndex())
                .addAllLineage(ranges)
                .build();
        return BackupStall.newBuilder().setLineage(lineage.toByteString()).build();
    }

    private boolean hasEntry(long index, EntryRange expectedRange) {
        if (index > log.getCommitIndex()) {
            return false;
        }
        EntryRange range = log.findRange(index) == null ? findStalledRange(index) : log.findRange(index);
        if (range == null) {
            throw new BackupUnavailableException("the repository ends at index " + index
                    + ", which is too old to compare with the shard's log. Enable the backup with an empty repository");
        }
        return StoredSegment.isSameRange(range, expectedRange);
    }

    private @Nullable EntryRange findStalledRange(long index) {
        try {
            LogSlice lineage = LogSlice.parseFrom(ledger.getLastBackupStall().getLineage());
            return index <= lineage.getPreviousIndex() ? Lineage.findRange(lineage.getLineageList(), index) : null;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
