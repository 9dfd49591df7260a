package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistorySearch;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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

    /** Passes the operations after {@code afterPosition} to {@code visitor}. */
    void scanOperations(long afterPosition, Consumer<RecordedOperation> visitor) throws IOException {
        scanBlocks(afterPosition, _ -> true, visitor);
    }

    /** Like {@link #scanOperations}, for the blocks whose header {@code isSelected} accepts. */
    void scanBlocks(long afterPosition, Predicate<BlockHeader> isSelected, Consumer<RecordedOperation> visitor)
            throws IOException {
        for (Extent extent : selectExtents(afterPosition, Long.MAX_VALUE)) {
            if (isSelected.test(storage.readHeader(extent))) {
                storage.openExtent(extent, 0).forEachRemaining(visitor);
            }
        }
    }

    /** Passes every operation with one of {@code identities} to {@code visitor}. */
    void scanIdentities(Set<Identity> identities, Consumer<RecordedOperation> visitor) throws IOException {
        new HistorySearch(storage, identities).scanOperations(extents, visitor);
    }

    /** Passes every void of one of {@code originals} to {@code visitor}. */
    void scanVoids(Set<Identity> originals, Consumer<RecordedOperation> visitor) throws IOException {
        new HistorySearch(storage, originals).scanVoids(extents, visitor);
    }

    /** Returns the unpruned operations in {@code (afterPosition, lastPosition]}, which must fit one block. */
    Block encodeRange(int store, long afterPosition, long lastPosition) throws IOException {
        BlockEncoder encoder = new BlockEncoder(store, afterPosition);
        for (Extent extent : selectExtents(afterPosition, lastPosition)) {
            storage.openExtent(extent, 0).forEachRemaining(encoder::add);
        }
        return encoder.finish(lastPosition);
    }

    List<BlockHeader> readPrunedHeaders() throws IOException {
        List<BlockHeader> headers = new ArrayList<>();
        for (Extent extent : extents) {
            Optional.of(storage.readHeader(extent))
                    .filter(BlockHeader::getIsPruned)
                    .ifPresent(headers::add);
        }
        return headers;
    }

    long findPrunedPosition() throws IOException {
        return new OperationScanner(storage).findPrunedPosition(extents, Long.MAX_VALUE);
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
