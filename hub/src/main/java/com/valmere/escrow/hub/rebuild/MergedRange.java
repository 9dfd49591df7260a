package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.Correction;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.EventStamp;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What one shard has merged of a surviving log, in the generation of one of its pages. The ledger has only sums, so the
 * range is inferred from the log's events at two positions: the last one that the shard received, and the last archived
 * operation.
 */
record MergedRange(StoreRebuild rebuild, DecodedPage page) {
    /** The range is empty if the shard has no record of the page's generation, as after a restore of the hubs. */
    static MergedRange of(MergedBranches shard, DecodedPage page) {
        return new MergedRange(
                shard.getRebuildsList().stream()
                        .filter(rebuild -> Generations.isSameGeneration(
                                rebuild.getReportedPosition(), page.header().getLastPosition()))
                        .findFirst()
                        .orElse(StoreRebuild.getDefaultInstance()),
                page);
    }

    /** Returns a position through which the history is this log and the shard needs no correction, or 0. */
    long getSettledPosition() {
        return hasLastOperation() && !hasOtherReportedEvent()
                ? rebuild.getLastOperation().getPosition()
                : 0;
    }

    /**
     * Adds to {@code report} the difference between the history's sums and the shard's sums for the page's positions.
     * An operation that this removes is then salvaged like any other. Returns the corrected range, if there is one.
     *
     * @param lostPosition the end of the positions that {@link #removeLostHistory} corrects instead, or 0
     */
    Optional<Correction> addCorrection(HistoryReport report, PageComparison comparison, long lostPosition) {
        long after = LongStream.of(
                        getKnownAfterPosition(),
                        rebuild.getCorrectedPosition(),
                        comparison.getPrunedPosition(),
                        lostPosition)
                .reduce(page.header().getAfterPosition(), Math::max);
        long last = Math.min(page.header().getLastPosition(), rebuild.getReportedPosition());
        Predicate<RecordedOperation> isInRange = recorded -> recorded.position() > after && recorded.position() <= last;
        List<RecordedOperation> merged = page.operations().stream()
                .filter(isInRange)
                .filter(this::isMerged)
                .toList();
        List<RecordedOperation> archived =
                comparison.getArchivedInRange().stream().filter(isInRange).toList();
        boolean closesGap = hasReportedEvent() && last > Math.max(after, getArchivedPosition());
        if (merged.equals(archived) && !closesGap) {
            return Optional.empty();
        }
        merged.stream().filter(Predicate.not(Set.copyOf(archived)::contains)).forEach(report::removeEffects);
        archived.stream().filter(Predicate.not(Set.copyOf(merged)::contains)).forEach(report::addEffects);
        archived.forEach(report::addIfCharge);
        // Beyond its own operations, a log of another branch does not show what the shard has merged.
        long correctedPosition = hasReportedEvent()
                ? last
                : Stream.concat(merged.stream(), archived.stream())
                        .mapToLong(RecordedOperation::position)
                        .reduce(after, Math::max);
        return Optional.of(Correction.newBuilder()
                .setAfterPosition(after)
                .setLastPosition(correctedPosition)
                .build());
    }

    /**
     * Removes from the shard's sums the page's operations that the archive had at the rebuild, through {@code lostPosition},
     * and has lost since. Returns the corrected range, if there is one.
     */
    Optional<Correction> removeLostHistory(
            HistoryReport report, PageComparison comparison, long lostPosition, LongSet salvagedFingerprints) {
        long afterPosition = comparison.getArchivedInRange().stream()
                .mapToLong(RecordedOperation::position)
                .reduce(rebuild.getRegainedPosition(), Math::max);
        List<RecordedOperation> lostOperations = comparison.getMissingOperations().stream()
                .filter(recorded -> recorded.position() > afterPosition && recorded.position() <= lostPosition)
                .filter(this::wasMergedAtRebuild)
                .filter(recorded -> !salvagedFingerprints.contains(OperationFingerprints.computeFingerprint(recorded)))
                .toList();
        lostOperations.forEach(report::removeEffects);
        return lostOperations.isEmpty()
                ? Optional.empty()
                : Optional.of(Correction.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setLastPosition(lostOperations.getLast().position())
                        .build());
    }

    /** For a log that has neither of the rebuild's two events, the recorded time decides, as in {@link #isMerged}. */
    private boolean wasMergedAtRebuild(RecordedOperation recorded) {
        return hasLastOperation()
                || (hasReportedEvent() && recorded.position() <= rebuild.getReportedPosition())
                || recorded.recordedAtMs() <= rebuild.getLastOperation().getRecordedAtMs();
    }

    /** Returns the position after which {@link #isMerged} is valid. */
    private long getKnownAfterPosition() {
        if (hasReportedEvent()) {
            return 0;
        }
        boolean isEarlierBranch = page.findStamp(rebuild.getReportedPosition())
                .filter(stamp ->
                        stamp.getRecordedAtMs() <= rebuild.getReportedEvent().getRecordedAtMs())
                .isPresent();
        if (isEarlierBranch || !continuesHistory() || rebuild.getReportedEvent().getRecordedAtMs() == 0) {
            return Long.MAX_VALUE;
        }
        return hasOtherReportedEvent() && rebuild.getReportedPosition() <= getArchivedPosition()
                ? 0
                : getArchivedPosition();
    }

    /**
     * A log of another branch shares a prefix with the shard's branch. Its other events were recorded after that branch
     * had ended.
     */
    private boolean isMerged(RecordedOperation recorded) {
        return hasReportedEvent()
                || recorded.recordedAtMs() <= rebuild.getReportedEvent().getRecordedAtMs();
    }

    private boolean hasReportedEvent() {
        return page.findStamp(rebuild.getReportedPosition())
                .filter(stamp ->
                        stamp.getFingerprint() == rebuild.getReportedEvent().getFingerprint())
                .isPresent();
    }

    private boolean hasOtherReportedEvent() {
        return !hasReportedEvent()
                && page.findStamp(rebuild.getReportedPosition()).isPresent();
    }

    private boolean hasLastOperation() {
        EventStamp last = rebuild.getLastOperation();
        return page.findStamp(last.getPosition())
                .filter(stamp -> stamp.getRecordedAtMs() == last.getRecordedAtMs())
                .isPresent();
    }

    /** Returns whether the log and the history have the same last operation before the history's end. */
    private boolean continuesHistory() {
        long lastPosition = rebuild.getLastOperation().getPosition();
        long expectedPosition = isInGeneration(lastPosition) ? lastPosition : 0;
        return !isInGeneration(getArchivedPosition())
                || page.findStamp(getArchivedPosition())
                        .filter(stamp -> stamp.getLastOperationPosition() == expectedPosition
                                && (expectedPosition == 0 || hasLastOperation()))
                        .isPresent();
    }

    /** A generation's first event follows its starting position. */
    private boolean isInGeneration(long position) {
        return position > 0 && Generations.isSameGeneration(position - 1, rebuild.getReportedPosition());
    }

    private long getArchivedPosition() {
        return rebuild.getSeed().getArchivedPosition();
    }
}
