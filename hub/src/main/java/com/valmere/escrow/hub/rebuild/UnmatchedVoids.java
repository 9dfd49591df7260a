package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.TillRange;
import com.valmere.escrow.protocol.wire.VoidedIdentity;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds the voids in a store's archived history whose sales may still arrive. Blocking. */
final class UnmatchedVoids {
    /** Block headers do not count these voids, so the search decodes all history in this window before the last operation. */
    private static final long WINDOW_MS = Duration.ofDays(1).toMillis();

    /** Bounds the size of a restart point. */
    private static final int MAX_IDENTITY_COUNT = 1_000;

    private UnmatchedVoids() {}

    /** Returns the latest first. It omits a sequence up to its till's highest, which a restart point expires anyway. */
    static List<VoidedIdentity> findVoidedIdentities(ArchiveStorage storage, List<Extent> extents) throws IOException {
        List<BlockHeader> headers = storage.readHeaders(extents);
        Map<String, Long> highestSequenceByTill = Block.listHighestSequences(headers).stream()
                .collect(Collectors.toMap(TillRange::getTill, TillRange::getMaxSequence));
        long lastTimeMs = headers.stream().mapToLong(BlockHeader::getLastTimeMs).reduce(0, Math::max);
        List<VoidedIdentity> identities = new ArrayList<>();
        new OperationScanner(storage).scanSince(extents, lastTimeMs - WINDOW_MS, recorded -> {
            if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                    && original.sequence() > highestSequenceByTill.getOrDefault(original.till(), -1L)) {
                identities.add(VoidedIdentity.newBuilder()
                        .setTill(original.till())
                        .setSequence(original.sequence())
                        .build());
            }
        });
        return identities.reversed().stream().limit(MAX_IDENTITY_COUNT).toList();
    }
}
