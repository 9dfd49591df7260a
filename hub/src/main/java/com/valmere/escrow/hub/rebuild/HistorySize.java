package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.List;

/** How many operations of a store's archived history follow {@code prunedPosition}. */
record HistorySize(long prunedPosition, long operationCount) {
    /** Decodes only a block whose range differs from its extent's, as after a concurrent compaction. Blocking. */
    static HistorySize readSize(ArchiveStorage storage, List<Extent> extents) throws IOException {
        long prunedPosition = 0;
        long operationCount = 0;
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            if (header.getIsPruned()) {
                prunedPosition = extent.lastPosition();
                operationCount = 0;
            } else if (header.getAfterPosition() == extent.afterPosition()
                    && header.getLastPosition() == extent.lastPosition()) {
                operationCount += header.getOperationCount();
            } else {
                BlockDecoder decoder = storage.openExtent(extent, 0);
                while (decoder.readNext() != null) {
                    operationCount++;
                }
            }
        }
        return new HistorySize(prunedPosition, operationCount);
    }
}
