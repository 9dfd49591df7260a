package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedOperations;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.OperationFingerprints;
import java.util.List;
import java.util.Optional;

/** Reads the {@link MergedRange}s of one shard. */
final class MergedRanges {
    private MergedRanges() {}

    /** Version 1 kept no ranges, so they derive from its rebuilds until the next one. */
    static List<MergedRange> listRanges(MergedBranches shard) {
        return shard.getMergedHistory().hasDigest()
                ? shard.getMergedHistory().getRangesList()
                : shard.getRebuildsList().stream()
                        .map(MergedRanges::convertRebuild)
                        .filter(range -> range.getLastPosition() > range.getAfterPosition())
                        .toList();
    }

    /** Returns whether an operation of unknown position was recorded during the gap of {@code range}. */
    static boolean isRecordedInGap(MergedRange range, RecordedOperation recorded) {
        return range.getArchivedPosition() < range.getLastPosition()
                && recorded.recordedAtMs() >= range.getLastOperation().getRecordedAtMs()
                && !isRecordedAfter(range, recorded.recordedAtMs());
    }

    /**
     * A later branch shares a prefix with the shard's branch. Its other events were recorded after that branch had
     * ended.
     */
    static boolean isRecordedAfter(MergedRange range, long recordedAtMs) {
        return recordedAtMs > range.getLastEvent().getRecordedAtMs();
    }

    /** Version 1 kept no time of the last event, so the time of the rebuild that left the gap bounds it. */
    static long findEndTimeMs(MergedBranches shard, MergedRange range) {
        return hasEndTime(range)
                ? range.getLastEvent().getRecordedAtMs()
                : shard.getRebuildsList().stream()
                        .filter(rebuild -> rebuild.getReportedPosition() == range.getLastPosition())
                        .mapToLong(StoreRebuild::getRecordedAtMs)
                        .findFirst()
                        .orElse(0);
    }

    static boolean hasEndTime(MergedRange range) {
        return range.getLastEvent().getRecordedAtMs() != 0;
    }

    /**
     * Returns a record of the assumption that the shard has merged {@code fingerprints} in the gap of {@code range}.
     */
    static MergeRecord createGapRecord(MergedRange range, List<Long> fingerprints) {
        return MergeRecord.newBuilder()
                .setAssumedUnpositioned(MergedOperations.newBuilder()
                        .setAfterPosition(range.getArchivedPosition())
                        .setLastPosition(range.getLastPosition())
                        .addAllFingerprints(fingerprints))
                .build();
    }

    /**
     * Returns a record of the assumption that the shard has merged those requests in doubt that have the time of its
     * gap or of its last event.
     */
    static Optional<MergeRecord> assumeMergedByTime(MergedRange range, List<RecordedOperation> requests) {
        List<Long> fingerprints = requests.stream()
                .filter(recorded -> isRecordedInGap(range, recorded)
                        || recorded.recordedAtMs() == range.getLastEvent().getRecordedAtMs())
                .map(OperationFingerprints::computeFingerprint)
                .toList();
        // The history may have another branch at the last event's position.
        MergedRange withGap = range.toBuilder()
                .setArchivedPosition(Math.min(range.getArchivedPosition(), range.getLastPosition() - 1))
                .build();
        return fingerprints.isEmpty() ? Optional.empty() : Optional.of(createGapRecord(withGap, fingerprints));
    }

    private static MergedRange convertRebuild(StoreRebuild rebuild) {
        long afterPosition = Generations.getGenerationStart(rebuild.getReportedPosition());
        long archivedPosition =
                Math.max(afterPosition, rebuild.getRestartPoint().getArchivedPosition());
        return MergedRange.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(Math.max(rebuild.getReportedPosition(), archivedPosition))
                .setArchivedPosition(archivedPosition)
                .build();
    }
}
