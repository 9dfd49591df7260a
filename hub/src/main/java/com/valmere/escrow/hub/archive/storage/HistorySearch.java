package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Finds the operations of one store that have or name given identities, and decodes only the blocks that may hold one. Blocking. */
public final class HistorySearch {
    private final ArchiveStorage storage;
    private final Set<Identity> identities;
    private final Map<String, NavigableSet<Long>> sequencesByTill = new HashMap<>();

    public HistorySearch(ArchiveStorage storage, Collection<Identity> identities) {
        this.storage = storage;
        this.identities = new HashSet<>();
        identities.forEach(this::addIdentity);
    }

    void addIdentity(Identity identity) {
        identities.add(identity);
        sequencesByTill.computeIfAbsent(identity.till(), _ -> new TreeSet<>()).add(identity.sequence());
    }

    /** Passes each operation of {@code extents} that has one of the identities to {@code visitor}. */
    public void scanOperations(List<Extent> extents, Consumer<RecordedOperation> visitor) throws IOException {
        for (Extent extent : identities.isEmpty() ? List.<Extent>of() : extents) {
            if (mayHaveOperation(extent, storage.readHeader(extent))) {
                storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                    if (hasIdentity(recorded.request().identity())) {
                        visitor.accept(recorded);
                    }
                });
            }
        }
    }

    /** Passes each void of {@code extents} whose original has one of the identities to {@code visitor}. */
    public void scanVoids(List<Extent> extents, Consumer<RecordedOperation> visitor) throws IOException {
        for (Extent extent : identities.isEmpty() ? List.<Extent>of() : extents) {
            if (mayHaveVoid(storage.readHeader(extent))) {
                storage.openExtent(extent, 0).forEachRemaining(recorded -> {
                    if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                            && hasIdentity(original)) {
                        visitor.accept(recorded);
                    }
                });
            }
        }
    }

    boolean hasIdentity(Identity identity) {
        return identities.contains(identity);
    }

    /** The sequences of some tills are hashes, so that nearly every {@code header} admits them. */
    public boolean mayHaveOperation(Extent extent, BlockHeader header) throws IOException {
        return !header.getIsPruned()
                && overlapsRanges(header.getTillsList())
                && BlockDecoder.hasIdentity(storage.readBlock(extent), identities);
    }

    public boolean mayHaveVoid(BlockHeader header) {
        return header.hasIndex() ? overlapsRanges(header.getIndex().getVoidedTillsList()) : !identities.isEmpty();
    }

    private boolean overlapsRanges(List<TillRange> ranges) {
        return ranges.stream().anyMatch(range -> {
            Long sequence = sequencesByTill
                    .getOrDefault(range.getTill(), Collections.emptyNavigableSet())
                    .ceiling(range.getMinSequence());
            return sequence != null && sequence <= range.getMaxSequence();
        });
    }
}
