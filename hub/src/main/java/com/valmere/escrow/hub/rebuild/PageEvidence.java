package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives from one page of a surviving log which operations a shard has merged in one {@link MergedRange}.
 *
 * <p>If the log has the range's last event, it is the branch that the shard merged, and its operations are a proof.
 * Otherwise an operation is assumed to be merged if it was recorded before that event. Such an assumption is made only
 * where the history cannot be the shard's branch: in a gap, or where the history was lost or recorded later.
 *
 * @param endTimeMs the result of {@link MergedRanges#findEndTimeMs}
 */
record PageEvidence(MergedRange range, long endTimeMs, DecodedPage page, PageComparison comparison) {
    /**
     * Returns the exceptions in the prefix that a log without the range's last event shares with the shard's branch.
     * They must precede those of {@link #createRecord}, because the first assumption at a position is kept. Blocking.
     */
    Optional<MergeRecord> createPrefixRecord(ArchivedHistory history) throws IOException {
        if (hasLastEvent() || range.getTermsCount() == 0) {
            return Optional.empty();
        }
        long afterPosition = Math.max(range.getAfterPosition(), page.header().getAfterPosition());
        return createAssumption(
                listDifferences(afterPosition, findConfirmedPosition(afterPosition, history), page.operations()));
    }

    /** Returns the exceptions within the page, or nothing if it shows none and proves nothing. Blocking. */
    Optional<MergeRecord> createRecord(ArchivedHistory history) throws IOException {
        long afterPosition = Math.max(range.getAfterPosition(), page.header().getAfterPosition());
        if (afterPosition >= getLastPosition()) {
            return Optional.empty();
        }
        if (hasLastEvent()) {
            return Optional.of(MergeRecord.newBuilder()
                    .setProven(listDifferences(afterPosition, getLastPosition(), page.operations()))
                    .build());
        }
        if (!MergedRanges.hasEndTime(range)) {
            return createVersion1GapRecord(afterPosition, history);
        }
        long startPosition = Math.max(afterPosition, findUncertainStart(history));
        if (startPosition >= getLastPosition()) {
            // The history is this log, and the shard's last event is not. A record without entries lets that gap be
            // booked.
            return continuesHistory() && findLastStamp().isPresent() && getLastPosition() == range.getLastPosition()
                    ? Optional.of(MergeRecord.newBuilder()
                            .setAssumed(MergedOperations.getDefaultInstance())
                            .build())
                    : Optional.empty();
        }
        // Where both have an operation at one position, the history's replaces the log's.
        long branchStart = history.findLaterBranchStart(range, startPosition);
        List<RecordedOperation> merged = Stream.concat(
                        page.operations().stream()
                                .filter(recorded -> !MergedRanges.isRecordedAfter(range, recorded.recordedAtMs())),
                        comparison.getArchivedInRange().stream().filter(recorded -> recorded.position() <= branchStart))
                .filter(recorded -> !ReportedTerms.isRolledBack(range, recorded))
                .toList();
        return createAssumption(listDifferences(startPosition, getLastPosition(), merged));
    }

    /**
     * Returns the position of the page's last operation that the leader who reported its position has recorded, or 0.
     * A clock that was set back can imitate such an operation, so the history must have it too, or be another branch
     * there, or end before it.
     */
    private long findConfirmedPosition(long afterPosition, ArchivedHistory history) throws IOException {
        Set<RecordedOperation> archived = new HashSet<>(comparison.getArchivedInRange());
        long sharedPosition = 0;
        long confirmedPosition = 0;
        for (RecordedOperation recorded : page.operations()) {
            if (isWithin(recorded, afterPosition, getLastPosition()) && ReportedTerms.isConfirmed(range, recorded)) {
                confirmedPosition = recorded.position();
                sharedPosition = archived.contains(recorded) ? confirmedPosition : sharedPosition;
            }
        }
        if (confirmedPosition == sharedPosition) {
            return sharedPosition;
        }
        page.operations().forEach(archived::remove);
        long lastPosition = confirmedPosition;
        archived.removeIf(recorded -> !isWithin(recorded, afterPosition, lastPosition));
        if (archived.stream().anyMatch(recorded -> ReportedTerms.isConfirmed(range, recorded))) {
            return sharedPosition;
        }
        if (archived.stream().anyMatch(recorded -> ReportedTerms.isRolledBack(range, recorded))) {
            return confirmedPosition;
        }
        long historyPosition = ReportedTerms.findConfirmedPosition(range, history);
        boolean mayExtendHistory =
                continuesHistory() || historyPosition < range.getLastOperation().getPosition();
        return confirmedPosition > historyPosition && mayExtendHistory ? confirmedPosition : sharedPosition;
    }

    /** Version 1 kept no last event, so a log that continues the history is assumed to be the one that left the gap. */
    private Optional<MergeRecord> createVersion1GapRecord(long afterPosition, ArchivedHistory history)
            throws IOException {
        long gapStart = range.getArchivedPosition();
        if (gapStart >= getLastPosition()
                || comparison.getConflictPositions().stream()
                        .anyMatch(position -> position > afterPosition && position <= gapStart)) {
            return Optional.empty();
        }
        EventStamp lastOperation = history.findLastOperation(range.getAfterPosition(), gapStart);
        // A prune may have dropped the last operation, which leaves nothing to compare.
        boolean isOtherBranch = lastOperation.getPosition() > 0
                && page.findStamp(gapStart)
                        .filter(stamp -> stamp.getLastOperationPosition() != lastOperation.getPosition()
                                || (lastOperation.getPosition() == gapStart
                                        && stamp.getRecordedAtMs() != lastOperation.getRecordedAtMs()))
                        .isPresent();
        List<RecordedOperation> merged = page.operations().stream()
                .filter(recorded -> recorded.recordedAtMs() <= endTimeMs)
                .toList();
        return isOtherBranch
                ? Optional.empty()
                : createAssumption(listDifferences(Math.max(afterPosition, gapStart), getLastPosition(), merged));
    }

    private Optional<MergeRecord> createAssumption(MergedOperations differences) {
        return differences.getPositionsCount() == 0
                ? Optional.empty()
                : Optional.of(MergeRecord.newBuilder()
                        .setAssumed(addIdentities(differences))
                        .build());
    }

    /**
     * Returns the position of the range's last operation, if it follows the page and both the log and the history
     * have it. Otherwise returns 0. Blocking.
     */
    long findSharedPosition(ArchivedHistory history) throws IOException {
        long position = range.getLastOperation().getPosition();
        return position > page.header().getLastPosition()
                        && hasLastOperation()
                        && !history.hasLostOperation(range.getLastOperation())
                ? position
                : 0;
    }

    /** Returns the positions at which the history has another branch's operations before it continues with this log. */
    Stream<Long> streamJoinedPositions() {
        long sharedPosition = hasLastOperation() ? range.getLastOperation().getPosition() : 0;
        return comparison.getConflictPositions().stream().filter(position -> position < sharedPosition);
    }

    /** Returns whether the shard may have merged another branch than the history's, so that no page may be skipped. */
    boolean needsEveryPage() {
        return range.getIsHistoryChanged()
                || range.getHasAssumptions()
                || isHistoryLater()
                || (findLastStamp().isPresent() && range.hasLastEvent() && !hasLastEvent());
    }

    /** Returns the position after which assumptions are made, or {@link Long#MAX_VALUE} if the log allows none. */
    private long findUncertainStart(ArchivedHistory history) throws IOException {
        // The repair of a fork may also have moved that operation, but it loses nothing.
        if (range.getIsHistoryChanged() && history.hasLostOperation(range.getLastOperation())) {
            return 0;
        }
        if (isEarlierBranch() || !continuesHistory()) {
            return Long.MAX_VALUE;
        }
        return isHistoryLater() ? 0 : range.getArchivedPosition();
    }

    private MergedOperations listDifferences(long afterPosition, long lastPosition, List<RecordedOperation> merged) {
        Map<Long, Long> mergedByPosition = mapFingerprints(afterPosition, lastPosition, merged);
        Map<Long, Long> archivedByPosition =
                mapFingerprints(afterPosition, lastPosition, comparison.getArchivedInRange());
        archivedByPosition
                .keySet()
                .forEach(position -> mergedByPosition.putIfAbsent(position, MergeExceptions.NO_OPERATION));
        mergedByPosition.entrySet().removeAll(archivedByPosition.entrySet());
        return MergedOperations.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(lastPosition)
                .addAllPositions(mergedByPosition.keySet())
                .addAllFingerprints(mergedByPosition.values())
                .build();
    }

    private MergedOperations.Builder addIdentities(MergedOperations differences) {
        Map<Long, Identity> identityByPosition = page.operations().stream()
                .collect(Collectors.toMap(
                        RecordedOperation::position,
                        recorded -> recorded.request().identity()));
        MergedOperations.Builder builder = differences.toBuilder();
        for (long position : differences.getPositionsList()) {
            Identity identity = identityByPosition.getOrDefault(position, new Identity("", 0));
            builder.addTills(identity.till()).addSequences(identity.sequence());
        }
        return builder;
    }

    private static Map<Long, Long> mapFingerprints(
            long afterPosition, long lastPosition, List<RecordedOperation> operations) {
        Map<Long, Long> fingerprintByPosition = new TreeMap<>();
        for (RecordedOperation recorded : operations) {
            if (isWithin(recorded, afterPosition, lastPosition)) {
                fingerprintByPosition.put(recorded.position(), OperationFingerprints.computeFingerprint(recorded));
            }
        }
        return fingerprintByPosition;
    }

    private static boolean isWithin(RecordedOperation recorded, long afterPosition, long lastPosition) {
        return recorded.position() > afterPosition && recorded.position() <= lastPosition;
    }

    private long getLastPosition() {
        return Math.min(page.header().getLastPosition(), range.getLastPosition());
    }

    private Optional<EventStamp> findLastStamp() {
        return page.findStamp(range.getLastPosition());
    }

    private boolean hasLastEvent() {
        EventStamp expected = range.getLastEvent();
        return findLastStamp()
                .filter(stamp -> expected.getFingerprint() == 0
                        ? stamp.getRecordedAtMs() == expected.getRecordedAtMs()
                        : stamp.getFingerprint() == expected.getFingerprint())
                .isPresent();
    }

    private boolean hasLastOperation() {
        EventStamp expected = range.getLastOperation();
        return page.findStamp(expected.getPosition())
                .filter(stamp -> stamp.getRecordedAtMs() == expected.getRecordedAtMs())
                .isPresent();
    }

    /** Returns whether the log reached the range's last position before the shard's branch did. */
    private boolean isEarlierBranch() {
        return findLastStamp()
                .filter(stamp -> !MergedRanges.isRecordedAfter(range, stamp.getRecordedAtMs()))
                .isPresent();
    }

    /** Returns whether the history's operations in the range end after the shard's, so that they are a later branch. */
    private boolean isHistoryLater() {
        return MergedRanges.hasEndTime(range)
                && MergedRanges.isRecordedAfter(range, range.getLastOperation().getRecordedAtMs());
    }

    /** Returns whether the log and the history have the same last operation before the range's gap. */
    private boolean continuesHistory() {
        long expectedPosition = range.getLastOperation().getPosition();
        return range.getArchivedPosition() == range.getAfterPosition()
                || page.findStamp(range.getArchivedPosition())
                        .filter(stamp -> stamp.getLastOperationPosition() == expectedPosition
                                && (expectedPosition == 0 || hasLastOperation()))
                        .isPresent();
    }
}
