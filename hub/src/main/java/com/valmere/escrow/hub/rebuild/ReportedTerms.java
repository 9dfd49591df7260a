package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.ReportedTerm;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.TermStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Gatherers;

/**
 * Decides from the leadership terms of a {@link MergedRange} whether an operation is on the branch that the shard merged.
 * A rollback starts a new term, and one branch records at a time. Both results assume that no clock was set back.
 */
final class ReportedTerms {
    private ReportedTerms() {}

    /** Returns whether {@code recorded}, which is in {@code range}, was recorded by the leader that reported its position. */
    static boolean isConfirmed(MergedRange range, RecordedOperation recorded) {
        EventStamp lastEvent = range.getLastEvent();
        TermStart start = TermStart.getDefaultInstance();
        for (ReportedTerm term : range.getTermsList().reversed()) {
            if (term.getPreviousEvent().getPosition() < recorded.position()) {
                start = term.getStart();
                break;
            }
            lastEvent = term.getPreviousEvent();
        }
        if (recorded.position() == lastEvent.getPosition()) {
            return recorded.recordedAtMs() == lastEvent.getRecordedAtMs();
        }
        return recorded.position() > start.getPosition()
                && recorded.recordedAtMs() >= start.getTimeMs()
                && recorded.recordedAtMs() <= lastEvent.getRecordedAtMs();
    }

    /** Returns the position of the last confirmed operation of {@code history}, or the start of {@code range}. Blocking. */
    static long findConfirmedPosition(MergedRange range, ArchivedHistory history) throws IOException {
        return Math.max(
                range.getAfterPosition(),
                history.findLastPosition(
                        range.getAfterPosition(), range.getLastPosition(), recorded -> isConfirmed(range, recorded)));
    }

    /** Returns whether a leader that was elected after {@code recorded} had a log that ended before it. */
    static boolean isRolledBack(MergedRange range, RecordedOperation recorded) {
        // A time before the previous event, or a term after the last event, shows a clock that was set back.
        return !isConfirmed(range, recorded)
                && range.getTermsList().stream()
                        .anyMatch(term -> recorded.position() > term.getStart().getPosition()
                                && recorded.recordedAtMs() < term.getStart().getTimeMs()
                                && recorded.recordedAtMs()
                                        >= term.getPreviousEvent().getRecordedAtMs()
                                && !MergedRanges.isRecordedAfter(
                                        range, term.getStart().getTimeMs()));
    }

    /** Returns the positions of the rolled-back operations with which {@code history} continues at the start of {@code term}. Blocking. */
    static List<Long> listRolledBackPositions(MergedRange range, ReportedTerm term, ArchivedHistory history)
            throws IOException {
        List<Long> positions = new ArrayList<>();
        history.scanOperations(
                term.getStart().getPosition(),
                range.getLastPosition(),
                recorded -> isRolledBack(range, recorded) && positions.add(recorded.position()));
        return positions;
    }

    /**
     * Returns the positions of the operations that {@code history} got after the end of {@code range}, if it has a later
     * operation in place of the last event. Without one, their times may only show a clock that was set back. Blocking.
     */
    private static List<Long> listLaterBranchPositions(MergedRange range, ArchivedHistory history) throws IOException {
        List<Long> positions = new ArrayList<>();
        EventStamp lastOperation = range.getLastOperation();
        if (MergedRanges.hasEndTime(range)
                && lastOperation.getPosition() == range.getLastPosition()
                && MergedRanges.isRecordedAfter(range, lastOperation.getRecordedAtMs())) {
            history.scanOperations(
                    Math.max(range.getAfterPosition(), history.findLaterBranchStart(range, range.getAfterPosition())),
                    range.getLastPosition(),
                    recorded -> positions.add(recorded.position()));
        }
        return positions;
    }

    /** Returns records of the assumption that {@code shard} has not merged the operations of other branches in {@code history}. Blocking. */
    static List<MergeRecord> createAssumptions(
            MergedBranches shard, MergeExceptions exceptions, ArchivedHistory history) throws IOException {
        Set<Long> positions = new TreeSet<>();
        for (MergedRange range : MergedRanges.listRanges(shard)) {
            if (!exceptions.hasProof(range)) {
                for (ReportedTerm term : range.getTermsList()) {
                    positions.addAll(listRolledBackPositions(range, term, history));
                }
                positions.addAll(listLaterBranchPositions(range, history));
            }
        }
        return positions.stream()
                .filter(position -> !exceptions.hasEntry(position))
                .gather(Gatherers.windowFixed(ShardReconciler.MAX_PART_ENTRY_COUNT))
                .map(part -> MergeRecord.newBuilder()
                        .setAssumed(MergedOperations.newBuilder()
                                .addAllPositions(part)
                                .addAllFingerprints(Collections.nCopies(part.size(), MergeExceptions.NO_OPERATION)))
                        .build())
                .toList();
    }
}
