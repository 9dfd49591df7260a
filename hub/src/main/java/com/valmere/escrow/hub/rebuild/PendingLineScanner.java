package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.PrunedRequests;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLine;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.block.RangeSet;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.ArchivedPendingLines;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds the pending delivery lines that a store's archived history leaves unresolved. Blocking; used once. */
final class PendingLineScanner {
    private final List<PendingDeliveryLine> lines = new ArrayList<>();
    private final Set<Identity> resolutions = new HashSet<>();

    List<PendingDeliveryLine> findUnresolvedLines(ArchiveStorage storage, List<Extent> extents) throws IOException {
        scanHistory(storage, extents);
        // A store logs each pending line again at its upgrade to format version 4.
        return lines.stream()
                .distinct()
                .filter(line -> !resolutions.contains(PendingLines.computeResolutionIdentity(line)))
                .toList();
    }

    /** Omits the lines whose resolution a shard has merged in a gap. */
    List<PendingDeliveryLine> findUnbookedLines(List<MergedBranches> shards, ArchivedHistory history)
            throws IOException {
        return findUnresolvedLines(shards, history).stream()
                .filter(createGapFilter(shards).negate())
                .toList();
    }

    /** Returns a test of whether a shard has merged a line's resolution in a gap. */
    static Predicate<PendingDeliveryLine> createGapFilter(List<MergedBranches> shards) {
        Set<Integer> gapHashes = MergedRanges.listGapHashes(shards);
        // The hash of a delivery covers only its quantities.
        return line -> gapHashes.contains(ReportHashes.computeHash(
                PendingLines.createResolution(line, List.of(new Line(0, line.getQuantity(), 0)))));
    }

    /** Includes the lines that release 0.2.0 has pruned. */
    List<PendingDeliveryLine> findUnresolvedLines(List<MergedBranches> shards, ArchivedHistory history)
            throws IOException {
        Set<PendingDeliveryLine> unresolvedLines =
                new LinkedHashSet<>(findUnresolvedPrunedLines(shards.getFirst().getMergedHistory(), history));
        unresolvedLines.addAll(findUnresolvedLines(history.storage(), history.extents()));
        return List.copyOf(unresolvedLines);
    }

    /**
     * Returns the {@code RestartPoint.resolution_ranges}, which cover everything unless a part of the history is pruned.
     *
     * @param supersededResolutions the sequences of further resolutions that must count as done
     */
    List<TillRange> listResolutionRanges(List<Long> supersededResolutions, ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        List<BlockHeader> prunedHeaders = readPrunedHeaders(storage, extents);
        if (prunedHeaders.isEmpty()) {
            return List.of(TillRange.newBuilder().setMaxSequence(Long.MAX_VALUE).build());
        }

        IdentitySet identities = new IdentitySet();
        supersededResolutions.forEach(sequence -> identities.addIdentity(new Identity(PendingLine.TILL, sequence)));
        scanHistory(storage, extents);
        lines.forEach(line -> identities.addIdentity(PendingLines.computeResolutionIdentity(line)));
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
                recorded -> recorded.request().identity().till().equals(PendingLine.TILL)
                        && recorded.request().operation() instanceof Operation.Delivery delivery
                        && delivery.pendingLines().isEmpty();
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

    private static List<BlockHeader> readPrunedHeaders(ArchiveStorage storage, List<Extent> extents)
            throws IOException {
        return storage.readHeaders(extents).stream()
                .filter(BlockHeader::getIsPruned)
                .toList();
    }

    /** Returns the {@code logged} lines of the deliveries that release 0.2.0 has pruned, unless a sealed gap may have booked them. */
    static List<PendingDeliveryLine> selectPrunedLines(
            ArchivedPendingLines logged, List<MergedBranches> shards, ArchivedHistory history) throws IOException {
        if (logged.getLinesCount() == 0
                || shards.stream()
                        .flatMap(shard -> MergedRanges.listRanges(shard).stream())
                        .anyMatch(range ->
                                range.getLastPosition() > logged.getPosition() && MergedRanges.hasSealedGap(range))) {
            return List.of();
        }
        List<PrunedRequests> blocks = new ArrayList<>();
        for (BlockHeader header : readPrunedHeaders(history.storage(), history.extents())) {
            blocks.add(new PrunedRequests(header));
        }
        return logged.getLinesList().stream()
                .filter(line -> blocks.stream()
                        .anyMatch(block -> block.lacksHash(new Identity(line.getTill(), line.getSequence()))))
                .filter(line -> !shards.getFirst()
                        .getMergedHistory()
                        .getPrunedPendingLinesList()
                        .contains(line))
                .toList();
    }

    private static List<PendingDeliveryLine> findUnresolvedPrunedLines(MergedHistory merged, ArchivedHistory history)
            throws IOException {
        if (merged.getPrunedPendingLinesCount() == 0) {
            return List.of();
        }
        RangeSet resolvedSequences = new RangeSet();
        new PendingLineScanner()
                .listResolutionRanges(merged.getSupersededResolutionsList(), history.storage(), history.extents())
                .forEach(range -> resolvedSequences.addRange(range.getMinSequence() - 1, range.getMaxSequence()));
        return merged.getPrunedPendingLinesList().stream()
                .filter(line -> !resolvedSequences.contains(
                        PendingLines.computeResolutionIdentity(line).sequence()))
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
