package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.PrunedRequests;
import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.BlockHeader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares a page of a surviving log with the store's archived history. The history has an operation if it has the same
 * request under the same identity, at any position. Blocking; used once.
 */
final class PageComparison {
    private final List<RecordedOperation> archivedInRange = new ArrayList<>();
    private final Map<Identity, List<TillRequest>> archivedByIdentity = new HashMap<>();
    private final List<RecordedOperation> missingOperations = new ArrayList<>();

    /** The keys have no position. */
    private final Map<RecordedOperation, Long> positionByArchived = new HashMap<>();

    private final LongSet archivedFingerprints = new LongOpenHashSet();
    private final List<RecordedOperation> supersededOperations = new ArrayList<>();
    private final Set<TillRequest> missingRequests = new HashSet<>();
    private final List<PrunedRequests> prunedBlocks = new ArrayList<>();
    private final List<BlockHeader> prunedHeaders = new ArrayList<>();
    private final List<Identity> prunedIdentities = new ArrayList<>();

    private final List<Long> conflictPositions;
    private long prunedPosition;
    private long prunedTimeMs;
    private long predecessorPosition;

    /** Release 0.1.0 kept only each till's highest pruned sequence, which says nothing about a later position. */
    private long maxPrunedPosition;

    PageComparison(DecodedPage page, ArchiveStorage storage, List<Extent> extents) throws IOException {
        Set<Identity> identities = page.operations().stream()
                .map(recorded -> recorded.request().identity())
                .collect(Collectors.toSet());
        BlockHeader range = page.header();
        for (Extent extent : extents) {
            BlockHeader header = storage.readHeader(extent);
            boolean overlapsPage = extent.afterPosition() < range.getLastPosition()
                    && extent.lastPosition() > range.getAfterPosition();
            prunedPosition = header.getIsPruned() ? extent.lastPosition() : prunedPosition;
            prunedTimeMs = Math.max(prunedTimeMs, header.getIsPruned() ? header.getLastTimeMs() : 0);
            if (header.getIsPruned()) {
                prunedHeaders.add(header);
            }
            boolean mayShareIdentity = identities.stream().anyMatch(identity -> Block.mayContain(header, identity));
            if (header.getIsPruned() && mayShareIdentity) {
                prunedBlocks.add(new PrunedRequests(header));
                maxPrunedPosition = header.hasPrunedIdentities() ? Long.MAX_VALUE : header.getLastPosition();
            } else if (overlapsPage || mayShareIdentity) {
                storage.openExtent(extent, 0).forEachRemaining(archived -> addArchived(archived, range, identities));
            }
        }
        page.operations().forEach(this::classifyOperation);
        conflictPositions = archivedInRange.stream()
                .filter(Predicate.not(new HashSet<>(page.operations())::contains))
                .map(RecordedOperation::position)
                .toList();
    }

    /** Returns the page's operations that the history lacks, in order. */
    List<RecordedOperation> getMissingOperations() {
        return missingOperations;
    }

    /** Returns the history's position of the last operation that it shares with the page before the first missing one, or 0. */
    long getPredecessorPosition() {
        return predecessorPosition;
    }

    /** Returns the page's operations whose requests the history has with other effects. {@link VoidMatcher} handles voids. */
    List<RecordedOperation> getSupersededOperations() {
        return supersededOperations;
    }

    /**
     * Returns the history's operations at the page's positions. Where those are pruned, it substitutes the page's own.
     */
    List<RecordedOperation> getArchivedInRange() {
        return archivedInRange;
    }

    /** Returns the page's operations that cannot be compared, because pruned history may have held them. */
    List<Identity> getPrunedIdentities() {
        return prunedIdentities;
    }

    /** Returns the positions within the page at which the history has an operation that the page does not. */
    List<Long> getConflictPositions() {
        return conflictPositions;
    }

    /** Returns how many missing operations have an identity under which the history has another request. */
    long countReusedIdentities() {
        return missingOperations.stream()
                .filter(recorded ->
                        archivedByIdentity.containsKey(recorded.request().identity()))
                .count();
    }

    /** Returns how many missing operations were recorded before the last pruned one. */
    long countOlderThanPruned() {
        return missingOperations.stream().filter(this::isOlderThanPruned).count();
    }

    /** Returns the {@code operations} whose effect may depend on a pruned count, stock change or void. */
    List<RecordedOperation> listDependentsOfPruned(List<RecordedOperation> operations) {
        return operations.stream()
                .filter(recorded -> isOlderThanPruned(recorded) || mayVoidPrunedSale(recorded))
                .toList();
    }

    private boolean isOlderThanPruned(RecordedOperation recorded) {
        return recorded.recordedAtMs() < prunedTimeMs;
    }

    private boolean mayVoidPrunedSale(RecordedOperation recorded) {
        return recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                && prunedHeaders.stream().anyMatch(header -> Block.mayContain(header, original));
    }

    /** Returns the missing gift-card issues for which the history has an equal request with another card. */
    List<DuplicateIssue> listDuplicateIssues() {
        return missingOperations.stream()
                .map(RecordedOperation::request)
                .flatMap(request -> archivedByIdentity.getOrDefault(request.identity(), List.of()).stream()
                        .flatMap(archived -> findDuplicateIssue(archived, request).stream()))
                .toList();
    }

    private static Optional<DuplicateIssue> findDuplicateIssue(TillRequest archived, TillRequest request) {
        if (archived.operation() instanceof Operation.GiftCardIssue(Operation.GiftCardAmount first)
                && request.operation() instanceof Operation.GiftCardIssue(Operation.GiftCardAmount second)
                && first.amount() == second.amount()
                && Objects.equals(archived.reference(), request.reference())
                && Objects.equals(archived.businessDate(), request.businessDate())) {
            return Optional.of(DuplicateIssue.newBuilder()
                    .setTill(request.identity().till())
                    .setSequence(request.identity().sequence())
                    .setAmount(first.amount())
                    .addAllCodeSuffixes(Stream.of(first.codeSuffix(), second.codeSuffix())
                            .sorted()
                            .toList())
                    .build());
        }
        return Optional.empty();
    }

    private void addArchived(RecordedOperation archived, BlockHeader range, Set<Identity> identities) {
        if (archived.position() > range.getAfterPosition() && archived.position() <= range.getLastPosition()) {
            archivedInRange.add(archived);
        }
        if (identities.contains(archived.request().identity())) {
            archivedByIdentity
                    .computeIfAbsent(archived.request().identity(), _ -> new ArrayList<>())
                    .add(archived.request());
            positionByArchived.put(archived.withPosition(OperationOrder.NO_POSITION), archived.position());
            archivedFingerprints.add(OperationFingerprints.computeFingerprint(archived));
        }
    }

    /** A delivery's line is pending on a branch whose catalog lacked its item, so only its quantity is comparable. */
    private static boolean isSameRequest(TillRequest archived, TillRequest request) {
        if (archived.operation() instanceof Operation.Delivery first
                && request.operation() instanceof Operation.Delivery second
                && first.pendingLines().size() != second.pendingLines().size()) {
            return PendingLines.listQuantities(first).equals(PendingLines.listQuantities(second));
        }
        return archived.equals(request);
    }

    /** The result has no effect on a balance, so that superseding it takes nothing of the pruned operation back. */
    private static RecordedOperation removeBookedLines(RecordedOperation recorded, Operation.Delivery delivery) {
        Operation pendingPart = new Operation.Delivery(List.of(), delivery.reason(), delivery.pendingLines(), null);
        TillRequest request = new TillRequest(recorded.request().identity(), pendingPart, null, null);
        return new RecordedOperation(recorded.position(), recorded.recordedAtMs(), recorded.mode(), request, null);
    }

    private void classifyOperation(RecordedOperation recorded) {
        if (missingOperations.isEmpty()) {
            predecessorPosition = positionByArchived.getOrDefault(
                    recorded.withPosition(OperationOrder.NO_POSITION), predecessorPosition);
        }
        TillRequest request = recorded.request();
        if (archivedByIdentity.getOrDefault(request.identity(), List.of()).stream()
                .anyMatch(archived -> isSameRequest(archived, request))) {
            if (!(request.operation() instanceof Operation.VoidSale)
                    && !archivedFingerprints.contains(OperationFingerprints.computeFingerprint(recorded))) {
                supersededOperations.add(recorded);
            }
            return;
        }
        if (recorded.position() <= maxPrunedPosition
                && prunedBlocks.stream().anyMatch(block -> block.mayContain(request))) {
            prunedIdentities.add(request.identity());
            // A prune that keeps hashes also keeps every unresolved line, so the history has booked or discarded these.
            if (request.operation() instanceof Operation.Delivery delivery
                    && !delivery.pendingLines().isEmpty()
                    && prunedBlocks.stream().noneMatch(block -> block.lacksHash(request.identity()))) {
                supersededOperations.add(removeBookedLines(recorded, delivery));
            }
            if (recorded.position() <= prunedPosition) {
                archivedInRange.add(recorded);
            }
        } else if (missingRequests.add(request)) {
            missingOperations.add(recorded);
        }
    }
}
