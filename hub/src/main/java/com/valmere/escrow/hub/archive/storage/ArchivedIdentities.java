package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Collects the identities of archived operations, which outlast the operations themselves. Blocking and thread-safe. */
public final class ArchivedIdentities {
    private ArchivedIdentities() {}

    public static IdentitySet readIdentities(ArchiveStorage storage, List<Extent> extents) throws IOException {
        IdentitySet identities = new IdentitySet();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            if (!tryReadRequests(storage, extent, header, request -> identities.addIdentity(request.identity()))) {
                identities.addHeader(header);
            }
        }
        return identities;
    }

    /** Returns false if the block of {@code extent} is pruned or malformed, so that {@code visitor} has not received every request. */
    static boolean tryReadRequests(
            ArchiveStorage storage, Extent extent, BlockHeader header, Consumer<TillRequest> visitor)
            throws IOException {
        if (header.getIsPruned()) {
            return false;
        }
        try {
            storage.openExtent(extent, 0).forEachRemaining(recorded -> visitor.accept(recorded.request()));
            return true;
        } catch (MalformedBlockException _) {
            // The block's checksums are valid, so no repair will replace it, and every retry would fail.
            return false;
        }
    }
}
