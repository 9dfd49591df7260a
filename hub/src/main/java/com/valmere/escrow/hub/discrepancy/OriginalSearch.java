package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.query.OperationScanner;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Searches the history of one store for many identities, and holds the results of one block at a time. Blocking. */
final class OriginalSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(OriginalSearch.class);

    interface BlockConsumer {
        void acceptOriginals(List<RecordedOperation> originals) throws IOException;
    }

    private final ArchiveStorage storage;
    private final NavigableSet<Identity> missing =
            new TreeSet<>(Comparator.comparing(Identity::till).thenComparingLong(Identity::sequence));
    private final List<Identity> pruned = new ArrayList<>();

    OriginalSearch(ArchiveStorage storage, Collection<Identity> identities) {
        this.storage = storage;
        missing.addAll(identities);
    }

    /** Starts with the newest extent, because most reversals follow their sale soon. */
    void searchExtents(List<Extent> extents, BlockConsumer consumer) throws IOException {
        for (Extent extent : extents.reversed()) {
            if (missing.isEmpty()) {
                return;
            }
            BlockHeader header = storage.readHeader(extent);
            Set<Identity> candidates = selectCandidates(header);
            if (header.getIsPruned()) {
                candidates.forEach(missing::remove);
                pruned.addAll(candidates);
            } else {
                List<RecordedOperation> found = findOperations(extent, candidates);
                found.forEach(original -> missing.remove(original.request().identity()));
                consumer.acceptOriginals(found);
            }
        }
    }

    /** Returns the identities that were not found, and that are at or below their till's highest pruned sequence. */
    List<Identity> getPruned() {
        return pruned;
    }

    /** Returns the other identities that were not found. */
    Set<Identity> getMissing() {
        return missing;
    }

    private List<RecordedOperation> findOperations(Extent extent, Set<Identity> candidates) throws IOException {
        try {
            return new OperationScanner(storage).findOperations(List.of(extent), candidates);
        } catch (MalformedBlockException e) {
            // The block's checksums are valid, so no repair will replace it, and every retry would fail.
            LOGGER.warn("Treating the originals in {} as missing: {}", extent, e.getMessage());
            return List.of();
        }
    }

    private Set<Identity> selectCandidates(BlockHeader header) {
        Set<Identity> candidates = new LinkedHashSet<>();
        for (TillRange range : header.getTillsList()) {
            // Ingest does not validate a header's ranges, and subSet rejects an inverted one.
            if (range.getMinSequence() <= range.getMaxSequence()) {
                Identity first = new Identity(range.getTill(), range.getMinSequence());
                Identity last = new Identity(range.getTill(), range.getMaxSequence());
                candidates.addAll(missing.subSet(first, true, last, true));
            }
        }
        return candidates;
    }
}
