package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Computes the digest of a range of history, from the block headers where it can. Blocking and thread-safe. */
public final class HistoryDigests {
    private record BlockKey(int store, long afterPosition, int bodyChecksum) {}

    private final ArchiveStorage storage;

    /** The files of release 0.1.0 have no digest in their headers, and are decoded once. */
    private final Map<BlockKey, Long> digestByVersion1File = new ConcurrentHashMap<>();

    public HistoryDigests(ArchiveStorage storage) {
        this.storage = storage;
    }

    /** Returns the digest of the part of {@code range} that follows the pruned history. {@code extents} cover the range. */
    public HistoryDigest computeDigest(HistoryDigest range, List<Extent> extents) throws IOException {
        HistoryDigest.Builder digest = range.toBuilder().clearValue();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            Extent part = extent.clipToRange(range.getAfterPosition(), range.getLastPosition());
            if (header.getIsPruned()) {
                digest.setAfterPosition(part.lastPosition()).clearValue();
            } else {
                digest.setValue(digest.getValue() + readDigest(part, header));
            }
        }
        return digest.build();
    }

    private long readDigest(Extent part, BlockHeader header) throws IOException {
        boolean isWholeBlock =
                header.getAfterPosition() == part.afterPosition() && header.getLastPosition() == part.lastPosition();
        if (isWholeBlock && header.hasDigest()) {
            return header.getDigest();
        }
        if (!isWholeBlock || part.tailBlock() != null) {
            return decodeDigest(part);
        }
        BlockKey key = new BlockKey(part.store(), part.afterPosition(), header.getBodyChecksum());
        Long digest = digestByVersion1File.get(key);
        if (digest == null) {
            digest = decodeDigest(part);
            digestByVersion1File.put(key, digest);
        }
        return digest;
    }

    private long decodeDigest(Extent part) throws IOException {
        long[] digest = {0};
        storage.openExtent(part, 0)
                .forEachRemaining(recorded -> digest[0] += OperationFingerprints.computeDigestTerm(recorded));
        return digest[0];
    }
}
