package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.PrunedRequests;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the pending delivery lines that a store's archived history leaves unresolved. Blocking; used once. */
final class PendingLineScanner {
    private final List<PendingDeliveryLine> lines = new ArrayList<>();
    private final Set<Identity> resolutions = new HashSet<>();

    List<PendingDeliveryLine> findUnresolvedLines(ArchiveStorage storage, List<Extent> extents) throws IOException {
        scanHistory(storage, extents);
        return lines.stream()
                .filter(line -> !resolutions.contains(PendingLines.computeResolutionIdentity(line)))
                .toList();
    }

    /** Also returns the unresolved {@link PrunedPendingLines}. {@code shards} and {@code recordsByShard} are in shard order. */
    List<PendingDeliveryLine> findUnresolvedLines(
            List<MergedBranches> shards, List<List<MergeRecord>> recordsByShard, ArchivedHistory history)
            throws IOException {
        List<PendingDeliveryLine> unprunedLines = findUnresolvedLines(history.storage(), history.extents());
        Set<PendingDeliveryLine> prunedLines =
                new LinkedHashSet<>(PrunedPendingLines.findUnresolvedLines(shards, recordsByShard, history));
        unprunedLines.forEach(prunedLines::remove);
        return Stream.concat(prunedLines.stream(), unprunedLines.stream()).toList();
    }

    /**
     * Returns the {@code RestartPoint.resolution_ranges}, which cover everything unless a part of the history is pruned.
     *
     * @param supersededOperations the history has their deliveries from a branch that knew the item, which resolves their lines too
     */
    List<TillRange> listResolutionRanges(
            Collection<RecordedOperation> supersededOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        List<BlockHeader> prunedHeaders = readPrunedHeaders(storage, extents);
        if (prunedHeaders.isEmpty()) {
            return List.of(TillRange.newBuilder().setMaxSequence(Long.MAX_VALUE).build());
        }
        supersededOperations.forEach(this::addOperation);
        IdentitySet identities = new IdentitySet();
        lines.forEach(line -> identities.addIdentity(PendingLines.computeResolutionIdentity(line)));
        scanHistory(storage, extents);
        resolutions.forEach(identities::addIdentity);
        for (BlockHeader header : prunedHeaders) {
            identities.addHeader(header);
        }
        return identities.listRanges(PendingLine.TILL);
    }

    /**
     * Returns {@code missingOperations} without the resolutions that would book a line twice: the history may have the same
     * delivery from a branch that knew the item.
     */
    List<RecordedOperation> dropNeedlessResolutions(
            List<RecordedOperation> missingOperations, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        Predicate<RecordedOperation> isResolution =
                recorded -> recorded.request().identity().till().equals(PendingLine.TILL);
        if (missingOperations.stream().noneMatch(isResolution)) {
            return missingOperations;
        }
        missingOperations.stream().filter(isResolution.negate()).forEach(this::addOperation);
        Set<Identity> neededIdentities = findUnresolvedLines(storage, extents).stream()
                .map(PendingLines::computeResolutionIdentity)
                .collect(Collectors.toCollection(HashSet::new));
        // Only release 0.2.0, which kept no hashes, has pruned deliveries with unresolved lines.
        for (BlockHeader header : readPrunedHeaders(storage, extents)) {
            PrunedRequests pruned = new PrunedRequests(header);
            for (RecordedOperation recorded : missingOperations) {
                if (recorded.request().operation() instanceof Operation.Delivery delivery
                        && delivery.original() != null
                        && pruned.lacksHash(delivery.original())) {
                    neededIdentities.add(recorded.request().identity());
                }
            }
        }
        return missingOperations.stream()
                .filter(isResolution
                        .negate()
                        .or(recorded ->
                                neededIdentities.contains(recorded.request().identity())))
                .toList();
    }

    static List<BlockHeader> readPrunedHeaders(ArchiveStorage storage, List<Extent> extents) throws IOException {
        return storage.readHeaders(extents).stream()
                .filter(BlockHeader::getIsPruned)
                .toList();
    }

    private void scanHistory(ArchiveStorage storage, List<Extent> extents) throws IOException {
        for (Extent extent : extents) {
            if (PendingLines.isRelevantBlock(storage.readHeader(extent))) {
                storage.openExtent(extent, 0).forEachRemaining(this::addOperation);
            }
        }
    }

    private void addOperation(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        if (request.operation() instanceof Operation.Delivery delivery) {
            lines.addAll(PendingLines.listLines(request.identity(), delivery));
            if (delivery.original() != null) {
                resolutions.add(request.identity());
            }
        }
    }
}
