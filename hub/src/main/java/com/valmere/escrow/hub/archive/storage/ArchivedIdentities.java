package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.List;

/** Collects the identities of archived operations, which outlast the operations themselves. Blocking and thread-safe. */
public final class ArchivedIdentities {
    private ArchivedIdentities() {}

    public static IdentitySet readIdentities(ArchiveStorage storage, List<Extent> extents) throws IOException {
        IdentitySet identities = new IdentitySet();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            if (header.getIsPruned()) {
                identities.addHeader(header);
                continue;
            }
            try {
                storage.openExtent(extent, 0)
                        .forEachRemaining(recorded ->
                                identities.addIdentity(recorded.request().identity()));
            } catch (MalformedBlockException _) {
                // The block's checksums are valid, so no repair will replace it, and every retry would fail.
                identities.addHeader(header);
            }
        }
        return identities;
    }
}
