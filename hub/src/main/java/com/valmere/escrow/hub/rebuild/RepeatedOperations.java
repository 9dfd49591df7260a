package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.OperationMove;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.TillRequest;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * Finds the operations of a page whose effect the history has from another branch: a retried request, or another void of the same
 * original. The page's later counts reflect that effect, so the replay must apply it no later than the page did. Also moves a
 * confirmed request to its time. Blocking; used once.
 */
final class RepeatedOperations {
    private record Repetition(RecordedOperation operation, OperationMove move) {}

    private final DecodedPage page;
    private final PageComparison comparison;
    private final Appendix appendix;
    private final Map<Identity, List<RecordedOperation>> archivedByIdentity;

    /** For each original that the page undoes, the void that has that effect in the history. */
    private final Map<Identity, RecordedOperation> voidByOriginal = new HashMap<>();

    private final List<Repetition> repetitions = new ArrayList<>();

    RepeatedOperations(DecodedPage page, PageComparison comparison, Appendix appendix) {
        this.page = page;
        this.comparison = comparison;
        this.appendix = appendix;
        archivedByIdentity = comparison.getArchivedOperations().stream()
                .collect(Collectors.groupingBy(archived -> archived.request().identity()));
    }

    /** @param predecessorOfShared maps the position of an event that the page shares with the history, or 0, to a predecessor */
    void findRepetitions(ArchivedHistory history, OperationOrder order, LongUnaryOperator predecessorOfShared)
            throws IOException {
        // An unconfirmed request, or one of a discarded archive, proves no earlier effect.
        if (!page.source().hasConfirmedId()
                && (page.source().getIsInDoubt() || page.source().getIsFromArchive())) {
            return;
        }
        readVoids(history);
        if (page.lacksOutcome()) {
            moveConfirmedRequest(history, order);
            return;
        }
        Map<TillRequest, Long> positionByAppended = new HashMap<>();
        appendix.listOperations().forEach(appended -> positionByAppended.put(appended.request(), appended.position()));
        long predecessorPosition = predecessorOfShared.applyAsLong(0);
        long anchor = getAnchor(order, predecessorPosition);
        for (RecordedOperation logged : page.operations()) {
            Long appendedPosition = positionByAppended.get(logged.request());
            long sharedPosition = comparison.findEventPosition(logged);
            if (appendedPosition != null) {
                predecessorPosition = appendedPosition;
                anchor = appendix.getAnchor();
            } else if (sharedPosition != 0) {
                predecessorPosition = predecessorOfShared.applyAsLong(sharedPosition);
                anchor = getAnchor(order, predecessorPosition);
                continue;
            }
            OperationMove target = OperationMove.newBuilder()
                    .setAnchor(anchor)
                    .setPredecessorPosition(predecessorPosition)
                    .setLogPosition(logged.position())
                    .setRecordedAtMs(logged.recordedAtMs())
                    .build();
            addRepetitions(logged, target);
        }
    }

    private void moveConfirmedRequest(ArchivedHistory history, OperationOrder order) throws IOException {
        for (RecordedOperation appended : appendix.listOperations()) {
            if (appended.request().equals(page.operations().getFirst().request())) {
                RecordedOperation request = page.operations().getFirst();
                OperationMove target = ConfirmedRequest.findMove(request, history, order);
                addRepetition(appended, target);
                addRepetitions(request, target);
            }
        }
    }

    private void addRepetitions(RecordedOperation logged, OperationMove target) {
        findRetry(logged).ifPresent(retry -> addRepetition(retry, target));
        findUndoneOriginal(logged)
                .map(voidByOriginal::get)
                .ifPresent(effectiveVoid -> addRepetition(effectiveVoid, target));
    }

    /** Returns the moves that change {@code order}. */
    List<OperationMove> listMoves(OperationOrder order) {
        return repetitions.stream()
                .filter(repetition -> order.isEarlier(repetition.move(), repetition.operation()))
                .map(Repetition::move)
                .distinct()
                .toList();
    }

    private long getAnchor(OperationOrder order, long predecessorPosition) {
        long anchor = order.getAnchor(predecessorPosition);
        return page.source().getIsLatestBranch() ? OperationOrder.getGenerationEnd(anchor) : anchor;
    }

    private void addRepetition(RecordedOperation operation, OperationMove target) {
        if (!operation.getLines().isEmpty() && operation.position() != target.getPredecessorPosition()) {
            repetitions.add(new Repetition(
                    operation,
                    target.toBuilder()
                            .setPosition(operation.position())
                            .setIdentityHash(operation.request().identity().computeHash())
                            .build()));
        }
    }

    private Optional<RecordedOperation> findRetry(RecordedOperation logged) {
        TillRequest request = logged.request();
        return archivedByIdentity.getOrDefault(request.identity(), List.of()).stream()
                .filter(archived -> !logged.isUnmatchedVoid()
                        && PageComparison.isSameRequest(
                                archived.request(), request, OperationFingerprints.computeRequestHash(request)))
                .findFirst();
    }

    private Optional<Identity> findUndoneOriginal(RecordedOperation logged) {
        if (logged.request().operation() instanceof Operation.VoidSale(Identity original)) {
            return Optional.of(original).filter(_ -> page.lacksOutcome() || !logged.isUnmatchedVoid());
        }
        return VoidMatcher.findReplacedOrder(logged).filter(_ -> page.lacksOutcome());
    }

    private void readVoids(ArchivedHistory history) throws IOException {
        Set<Identity> originals = page.operations().stream()
                .filter(logged -> comparison.findEventPosition(logged) == 0)
                .flatMap(logged -> findUndoneOriginal(logged).stream())
                .collect(Collectors.toSet());
        if (!originals.isEmpty()) {
            history.scanVoids(originals, archived -> addIfVoid(archived, originals));
            appendix.listOperations().forEach(appended -> addIfVoid(appended, originals));
        }
    }

    private void addIfVoid(RecordedOperation recorded, Set<Identity> originals) {
        if (recorded.request().operation() instanceof Operation.VoidSale(Identity original)
                && originals.contains(original)
                && !recorded.isUnmatchedVoid()) {
            voidByOriginal.put(original, recorded);
        }
    }
}
