package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.MergedRangeOrBuilder;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.block.TransferBlocks;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Reads one shard's {@link MergedRange}s of a store. A <em>sealed gap</em> is a part of a range that the shard has merged, that the
 * history lacks, and of which the shard has no request hashes.
 */
final class MergedRanges {
    private MergedRanges() {}

    /** Version 1 kept no ranges, so they derive from its rebuilds until the next one. */
    static List<MergedRange> listRanges(MergedBranches shard) {
        return shard.getMergedHistory().getRangesCount() > 0
                ? shard.getMergedHistory().getRangesList()
                : shard.getRebuildsList().stream()
                        .map(MergedRanges::convertRebuild)
                        .filter(range -> range.getLastPosition() > range.getAfterPosition())
                        .toList();
    }

    /**
     * Returns {@code shard} with the last events that version 1 did not keep, from the log of {@code page} if that continues the history
     * through the whole gap. Only a copy of the store that forked after the history's last operation does so too.
     */
    static MergedBranches addVersion1Events(MergedBranches shard, DecodedPage page, ArchivedHistory history)
            throws IOException {
        MergedBranches.Builder result = shard.toBuilder();
        result.getMergedHistoryBuilder().clearRanges().addAllRanges(listRanges(shard));
        for (MergedRange.Builder range : result.getMergedHistoryBuilder().getRangesBuilderList()) {
            if (isVersion1Gap(range) && continuesHistory(range, page, history)) {
                page.findStamp(range.getLastPosition()).ifPresent(range::setLastEvent);
            }
        }
        return result.build();
    }

    static boolean isVersion1Gap(MergedRangeOrBuilder range) {
        return !range.hasLastEvent()
                && !range.getIsHistoryChanged()
                && range.getArchivedPosition() < range.getLastPosition();
    }

    static EventStamp findLastOperation(MergedRangeOrBuilder range, ArchivedHistory history) throws IOException {
        return history.findLastOperation(range.getAfterPosition(), range.getArchivedPosition());
    }

    /** A log that has recorded after a rollback is another branch. A prune, or the log's retention, leaves nothing to compare. */
    private static boolean continuesHistory(MergedRangeOrBuilder range, DecodedPage page, ArchivedHistory history)
            throws IOException {
        EventStamp expected = findLastOperation(range, history);
        return !page.source().getIsLatestBranch()
                && page.findStamp(expected.getPosition()).stream()
                        .allMatch(stamp -> stamp.getRecordedAtMs() == expected.getRecordedAtMs());
    }

    static long getConfirmedPosition(MergedRange range) {
        return range.hasConfirmedPosition() ? range.getConfirmedPosition() : range.getLastPosition();
    }

    static boolean hasSealedGap(MergedRange range) {
        return range.getIsHistoryChanged() || range.getArchivedPosition() < getConfirmedPosition(range);
    }

    /** Returns the end of the last sealed gap of {@code shards} that no log has filled, or 0. */
    static long getSealedPosition(List<MergedBranches> shards) {
        return shards.stream()
                .flatMap(shard -> listRanges(shard).stream()
                        .filter(range -> hasSealedGap(range)
                                && !shard.getMergedHistory()
                                        .getProvenPositionsList()
                                        .contains(range.getLastPosition())))
                .mapToLong(MergedRanges::getConfirmedPosition)
                .reduce(0, Math::max);
    }

    /** Returns whether {@code shard} may have merged an operation that the history lacks, and that a log has at {@code position}. */
    static boolean isInSealedGap(MergedBranches shard, long position) {
        return listRanges(shard).stream()
                .anyMatch(range -> position <= getConfirmedPosition(range)
                        && (range.getIsHistoryChanged() || position > range.getArchivedPosition()));
    }

    /** Returns a position through which {@code shard} has merged or listed every operation of the log of {@code page}, or 0. */
    static long findProvenPosition(MergedBranches shard, DecodedPage page) {
        long restartPosition = page.source().getRestartPosition();
        boolean isSalvaged = shard.getRebuildsList().stream()
                .map(StoreRebuild::getRestartPoint)
                .anyMatch(point -> point.getPosition() == restartPosition
                        && point.getTarget() == RestartPoint.Target.TARGET_RUNNING_STORE);
        return listRanges(shard).stream()
                .mapToLong(range -> findReportedPosition(range, page))
                .reduce(isSalvaged ? restartPosition : 0, Math::max);
    }

    /** Returns whether {@code shard} has merged a report of the event that the log of {@code page} has at {@code position}. */
    static boolean wasReported(MergedBranches shard, DecodedPage page, long position) {
        return listRanges(shard).stream()
                .anyMatch(
                        range -> position > range.getAfterPosition() && position <= findReportedPosition(range, page));
    }

    private static long findReportedPosition(MergedRange range, DecodedPage page) {
        return hasLastEvent(range, page) ? range.getLastPosition() : findConfirmedPosition(range, page);
    }

    /** Returns the hashes of the operations that {@code shard} has from earlier rebuilds, if the archives have lost any history since. */
    static Set<Long> listLostHashes(MergedBranches shard) {
        return listRanges(shard).stream().anyMatch(MergedRange::getIsHistoryChanged)
                ? Set.copyOf(shard.getMergedHistory().getReconciledHashesList())
                : Set.of();
    }

    /** Returns the report hashes of the operations that some shard has merged, and that the history lacks. */
    static Set<Integer> listGapHashes(List<MergedBranches> shards) {
        return shards.stream()
                .flatMap(shard -> shard.getMergedHistory().getRangesList().stream())
                .flatMap(range -> range.getGapHashesList().stream())
                .collect(Collectors.toSet());
    }

    /** Returns the transfers that some shard has in a gap, oldest first. It omits those that another may have merged in a sealed one. */
    static List<RecordedOperation> listGapTransfers(List<MergedBranches> shards) {
        Set<Integer> gapHashes = listGapHashes(shards);
        return shards.stream()
                .flatMap(shard -> shard.getMergedHistory().getRangesList().stream())
                .flatMap(range -> range.getTransferBlocksList().stream())
                .flatMap(block -> TransferBlocks.decodeBlock(block).stream())
                .distinct()
                .filter(recorded -> gapHashes.contains(ReportHashes.computeHash(recorded))
                        && shards.stream().noneMatch(shard -> isInSealedGap(shard, recorded.position())))
                .sorted(Comparator.comparingLong(RecordedOperation::position))
                .toList();
    }

    static boolean hasLastEvent(MergedRange range, DecodedPage page) {
        EventStamp expected = range.getLastEvent();
        return page.findStamp(range.getLastPosition())
                .filter(stamp -> isSameEvent(expected, stamp))
                .isPresent();
    }

    /** Before format version 4, an event has only a fingerprint, which covers no earlier event. */
    private static boolean isSameEvent(EventStamp expected, EventStamp actual) {
        if (expected.getChainHash() != 0 && actual.getChainHash() != 0) {
            return actual.getChainHash() == expected.getChainHash();
        }
        return expected.getFingerprint() != 0 && actual.getFingerprint() == expected.getFingerprint();
    }

    /** Returns the confirmed position of {@code range} if the log of {@code page} has the merged event there, or 0. */
    private static long findConfirmedPosition(MergedRange range, DecodedPage page) {
        return page.findStamp(range.getConfirmedPosition())
                .filter(stamp -> range.getConfirmedHash() != 0 && stamp.getChainHash() == range.getConfirmedHash())
                .map(EventStamp::getPosition)
                .orElse(0L);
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
