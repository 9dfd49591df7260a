package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import com.valmere.escrow.protocol.wire.EventStamp;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives from one page of a surviving log which operations a shard has merged in one {@link MergedRange}.
 *
 * <p>If the log has the range's last event, it is the branch that the shard merged, and its operations are a proof.
 * Otherwise an operation is assumed to be merged if it was recorded before that event. Such an assumption is made only
 * where the history cannot be the shard's branch: in a gap, or where the history was lost or recorded later.
 */
record PageEvidence(MergedRange range, DecodedPage page, PageComparison comparison) {
    /** Returns the exceptions within the page, or nothing if it shows none and proves nothing. Blocking. */
    Optional<MergeRecord> createRecord(ArchivedHistory history) throws IOException {
        long afterPosition = Math.max(range.getAfterPosition(), page.header().getAfterPosition());
        if (afterPosition >= getLastPosition()) {
            return Optional.empty();
        }
        if (hasLastEvent()) {
            return Optional.of(MergeRecord.newBuilder()
                    .setProven(listDifferences(afterPosition, page.operations()))
                    .build());
        }
        if (!MergedRanges.hasEndTime(range)) {
            return Optional.empty();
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
        return Optional.of(listDifferences(startPosition, merged))
                .filter(differences -> differences.getPositionsCount() > 0)
                .map(differences -> MergeRecord.newBuilder()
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

    private MergedOperations listDifferences(long afterPosition, List<RecordedOperation> merged) {
        Map<Long, Long> mergedByPosition = mapFingerprints(afterPosition, merged);
        Map<Long, Long> archivedByPosition = mapFingerprints(afterPosition, comparison.getArchivedInRange());
        archivedByPosition
                .keySet()
                .forEach(position -> mergedByPosition.putIfAbsent(position, MergeExceptions.NO_OPERATION));
        mergedByPosition.entrySet().removeAll(archivedByPosition.entrySet());
        return MergedOperations.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(getLastPosition())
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

    private Map<Long, Long> mapFingerprints(long afterPosition, List<RecordedOperation> operations) {
        Map<Long, Long> fingerprintByPosition = new TreeMap<>();
        for (RecordedOperation recorded : operations) {
            if (recorded.position() > afterPosition && recorded.position() <= getLastPosition()) {
                fingerprintByPosition.put(recorded.position(), OperationFingerprints.computeFingerprint(recorded));
            }
        }
        return fingerprintByPosition;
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
