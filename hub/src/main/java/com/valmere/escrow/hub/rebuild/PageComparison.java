package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.PrunedRequests;
import com.valmere.escrow.hub.wire.DuplicateIssue;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares a page of a surviving log with the store's archived history. The history has an operation if it has the same
 * request under the same identity, at any position. Blocking; used once.
 */
final class PageComparison {
    private final List<RecordedOperation> archivedOperations = new ArrayList<>();
    private final Map<Identity, List<TillRequest>> archivedByIdentity = new HashMap<>();

    /** The keys have no position, and no stock effects. */
    private final Map<RecordedOperation, Long> positionByArchived = new HashMap<>();

    private final List<RecordedOperation> missingOperations = new ArrayList<>();
    private final Set<TillRequest> missingRequests = new HashSet<>();
    private final List<RecordedOperation> incomparableOperations = new ArrayList<>();
    private final List<Long> supersededResolutions = new ArrayList<>();
    private final List<PrunedRequests> prunedBlocks = new ArrayList<>();
    private final long sharedPosition;
    private long prunedPosition;
    private long predecessorPosition;
    private long lastArchivedPosition;

    /** Release 0.1.0 kept only each till's highest pruned sequence, which says nothing about a later position. */
    private long maxPrunedPosition;

    /** @param sharedPosition the history has, or has pruned, every operation of the page's log through it */
    PageComparison(DecodedPage page, ArchivedHistory history, long sharedPosition) throws IOException {
        this.sharedPosition = sharedPosition;
        Set<Identity> identities = page.operations().stream()
                .map(recorded -> recorded.request().identity())
                .collect(Collectors.toSet());
        for (Extent extent : history.extents()) {
            BlockHeader header = history.storage().readHeader(extent);
            if (header.getIsPruned()) {
                prunedBlocks.add(new PrunedRequests(header));
                prunedPosition = extent.lastPosition();
                maxPrunedPosition = header.hasPrunedIdentities() ? Long.MAX_VALUE : header.getLastPosition();
            }
        }
        history.scanIdentities(identities, this::addArchived);
        page.operations().forEach(this::classifyOperation);
    }

    /** Returns the page's operations that the history lacks, in order. */
    List<RecordedOperation> getMissingOperations() {
        return missingOperations;
    }

    /** Returns the page's operations that the history may have held, or whose effect depends on what it has pruned. */
    List<RecordedOperation> getIncomparableOperations() {
        return incomparableOperations;
    }

    /** Returns the sequences of the resolutions of the page's pending lines whose deliveries the history has already. */
    List<Long> getSupersededResolutions() {
        return supersededResolutions;
    }

    /** Returns the history's position of the last operation that it shares with the page before the first missing one, or 0. */
    long getPredecessorPosition() {
        return predecessorPosition;
    }

    /** Returns the history's position of the last operation that it shares with the page, or 0. */
    long getLastArchivedPosition() {
        return lastArchivedPosition;
    }

    /** Returns the history's operations with the identity of one of the page's. */
    List<RecordedOperation> getArchivedOperations() {
        return archivedOperations;
    }

    /** Returns the history's position of the event {@code recorded}, or 0. A retry on another branch is another event. */
    long findEventPosition(RecordedOperation recorded) {
        return positionByArchived.getOrDefault(createEventKey(recorded), 0L);
    }

    /** Returns whether the history has an operation with the position, time and identity of {@code recorded}, whatever its content. */
    boolean hasArchivedEvent(RecordedOperation recorded) {
        return positionByArchived.entrySet().stream()
                .anyMatch(entry -> entry.getValue() == recorded.position()
                        && entry.getKey().recordedAtMs() == recorded.recordedAtMs()
                        && entry.getKey()
                                .request()
                                .identity()
                                .equals(recorded.request().identity()));
    }

    /** Returns how many of {@code operations} have an identity under which the history has another request. */
    long countReusedIdentities(List<RecordedOperation> operations) {
        return operations.stream()
                .filter(recorded ->
                        archivedByIdentity.containsKey(recorded.request().identity()))
                .count();
    }

    /** Returns the gift-card issues among {@code operations} for which the history has an equal request with another card. */
    List<DuplicateIssue> listDuplicateIssues(List<RecordedOperation> operations) {
        return operations.stream()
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

    private void addArchived(RecordedOperation archived) {
        archivedByIdentity
                .computeIfAbsent(archived.request().identity(), _ -> new ArrayList<>())
                .add(archived.request());
        archivedOperations.add(archived);
        positionByArchived.put(createEventKey(archived), archived.position());
    }

    /** Tells an event from a retry of its request on another branch. A salvage keeps these fields. */
    private static RecordedOperation createEventKey(RecordedOperation recorded) {
        return new RecordedOperation(0, recorded.recordedAtMs(), recorded.mode(), recorded.request(), null);
    }

    private void classifyOperation(RecordedOperation recorded) {
        TillRequest request = recorded.request();
        long requestHash = OperationFingerprints.computeRequestHash(request);
        boolean isArchived = archivedByIdentity.getOrDefault(request.identity(), List.of()).stream()
                .anyMatch(archived -> isSameRequest(archived, request, requestHash));
        boolean mayBePruned = !isArchived
                && recorded.position() <= maxPrunedPosition
                && PrunedRequests.mayContain(prunedBlocks, request);
        boolean lacksHash = mayBePruned && prunedBlocks.stream().anyMatch(block -> block.lacksHash(request.identity()));
        if (!isArchived && !mayBePruned) {
            if (request.operation() instanceof Operation.VoidSale(Identity original)
                    && prunedBlocks.stream()
                            .anyMatch(block -> block.isVoidUndecidable(original, !recorded.isUnmatchedVoid()))) {
                incomparableOperations.add(recorded);
            } else if (missingRequests.add(request)) {
                missingOperations.add(recorded);
            }
            return;
        }
        // An equal hash does not prove an equal request.
        if (mayBePruned && recorded.position() > sharedPosition) {
            incomparableOperations.add(recorded);
        } else {
            lastArchivedPosition = mayBePruned
                    ? Math.max(lastArchivedPosition, Math.min(recorded.position(), prunedPosition))
                    : positionByArchived.getOrDefault(createEventKey(recorded), lastArchivedPosition);
            predecessorPosition = missingOperations.isEmpty() ? lastArchivedPosition : predecessorPosition;
        }
        // A prune that keeps hashes also keeps every unresolved line.
        if (request.operation() instanceof Operation.Delivery delivery
                && !lacksHash
                && !archivedByIdentity
                        .getOrDefault(request.identity(), List.of())
                        .contains(request)) {
            PendingLines.listLines(request.identity(), delivery)
                    .forEach(line -> supersededResolutions.add(
                            PendingLines.computeResolutionIdentity(line).sequence()));
        }
    }

    /** A delivery's line is pending on a branch whose catalog lacked its item, so only its quantity is comparable. */
    static boolean isSameRequest(TillRequest archived, TillRequest request, long requestHash) {
        if (archived.operation() instanceof Operation.Delivery first
                && request.operation() instanceof Operation.Delivery second
                && first.pendingLines().size() == second.pendingLines().size()) {
            return archived.equals(request);
        }
        return OperationFingerprints.computeRequestHash(archived) == requestHash;
    }
}
