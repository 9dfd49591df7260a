package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** A store's history at one moment. Blocking and thread-safe. */
record ArchivedHistory(ArchiveStorage storage, List<Extent> extents) {
    long getPosition() {
        return extents.isEmpty() ? 0 : extents.getLast().lastPosition();
    }

    /** Returns the parts of the extents within {@code (afterPosition, lastPosition]}. */
    List<Extent> selectExtents(long afterPosition, long lastPosition) {
        return extents.stream()
                .filter(extent ->
                        Math.max(extent.afterPosition(), afterPosition) < Math.min(extent.lastPosition(), lastPosition))
                .map(extent -> extent.clipToRange(afterPosition, lastPosition))
                .toList();
    }

    /** Returns the position and time of the last operation in {@code (afterPosition, lastPosition]}, or zeros. */
    EventStamp findLastOperation(long afterPosition, long lastPosition) throws IOException {
        EventStamp.Builder stamp = EventStamp.newBuilder();
        for (Extent extent : selectExtents(afterPosition, lastPosition).reversed()) {
            storage.openExtent(extent, 0)
                    .forEachRemaining(recorded ->
                            stamp.setPosition(recorded.position()).setRecordedAtMs(recorded.recordedAtMs()));
            if (stamp.getPosition() > 0) {
                break;
            }
        }
        return stamp.build();
    }

    /**
     * Returns the position of the last operation of {@code range} after {@code afterPosition} that was not recorded
     * after the range's end, or 0. Only what follows it can be a later branch: an earlier operation with a later time
     * shows that the clock was set back.
     */
    long findLaterBranchStart(MergedRange range, long afterPosition) throws IOException {
        return findLastPosition(
                afterPosition,
                range.getLastPosition(),
                recorded -> !MergedRanges.isRecordedAfter(range, recorded.recordedAtMs()));
    }

    /** Passes the operations in {@code (afterPosition, lastPosition]} to {@code visitor}, until it returns false. */
    void scanOperations(long afterPosition, long lastPosition, Predicate<RecordedOperation> visitor)
            throws IOException {
        for (Extent extent : selectExtents(afterPosition, lastPosition)) {
            BlockDecoder decoder = storage.openExtent(extent, 0);
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                if (!visitor.test(recorded)) {
                    return;
                }
            }
        }
    }

    /** Returns the position of the last operation in {@code (afterPosition, lastPosition]} that passes {@code filter}, or 0. */
    long findLastPosition(long afterPosition, long lastPosition, Predicate<RecordedOperation> filter)
            throws IOException {
        long[] position = {0};
        for (Extent extent : selectExtents(afterPosition, lastPosition).reversed()) {
            storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                if (filter.test(recorded)) {
                    position[0] = recorded.position();
                }
            });
            if (position[0] > 0) {
                break;
            }
        }
        return position[0];
    }

    /** Returns whether an earlier result of {@link #findLastOperation} is neither in the history nor pruned. */
    boolean hasLostOperation(EventStamp stamp) throws IOException {
        long position = stamp.getPosition();
        return position > 0
                && storage.readHeaders(selectExtents(position - 1, position)).stream()
                        .noneMatch(BlockHeader::getIsPruned)
                && !findLastOperation(position - 1, position).equals(stamp);
    }
}
