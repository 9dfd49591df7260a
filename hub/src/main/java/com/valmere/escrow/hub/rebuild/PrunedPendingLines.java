package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.PrunedRequests;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.PendingLines;
import com.valmere.escrow.protocol.block.RangeSet;
import com.valmere.escrow.protocol.wire.ArchivedPendingLines;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.PendingDeliveryLine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps in {@link MergeRecord}s the pending lines that release 0.2.0 has pruned and a stopped log still has. Blocking. */
final class PrunedPendingLines {
    private PrunedPendingLines() {}

    /** Omits the lines of deliveries that {@code history} has, or has a hash of: a prune that keeps hashes stops at an unresolved line. */
    static Optional<MergeRecord> createRecord(ArchivedPendingLines logged, ArchivedHistory history) throws IOException {
        if (logged.getLinesCount() == 0) {
            return Optional.empty();
        }
        List<PrunedRequests> blocks = new ArrayList<>();
        for (BlockHeader header : PendingLineScanner.readPrunedHeaders(history.storage(), history.extents())) {
            blocks.add(new PrunedRequests(header));
        }
        List<PendingDeliveryLine> lines = logged.getLinesList().stream()
                .filter(line -> blocks.stream()
                        .anyMatch(block -> block.lacksHash(new Identity(line.getTill(), line.getSequence()))))
                .toList();
        return lines.isEmpty()
                ? Optional.empty()
                : Optional.of(MergeRecord.newBuilder()
                        .setPendingLines(logged.toBuilder().clearLines().addAllLines(lines))
                        .build());
    }

    /** Returns the recorded lines that neither {@code history} nor a gap in it may have resolved, once for each record. */
    static List<PendingDeliveryLine> findUnresolvedLines(
            List<MergedBranches> shards, List<List<MergeRecord>> recordsByShard, ArchivedHistory history)
            throws IOException {
        List<PendingDeliveryLine> lines = recordsByShard.stream()
                .flatMap(List::stream)
                .filter(MergeRecord::hasPendingLines)
                .map(MergeRecord::getPendingLines)
                .filter(logged -> shards.stream().noneMatch(shard -> hasGapAfter(shard, logged.getPosition())))
                .flatMap(logged -> logged.getLinesList().stream())
                .toList();
        if (lines.isEmpty()) {
            return lines;
        }
        RangeSet resolvedSequences = new RangeSet();
        new PendingLineScanner()
                .listResolutionRanges(
                        new MergeExceptions(recordsByShard.getFirst())
                                .getSupersededOperations()
                                .values(),
                        history.storage(),
                        history.extents())
                .forEach(range -> resolvedSequences.addRange(range.getMinSequence() - 1, range.getMaxSequence()));
        return lines.stream()
                .filter(line -> !resolvedSequences.contains(
                        PendingLines.computeResolutionIdentity(line).sequence()))
                .toList();
    }

    /** Returns whether {@code shard} may have merged an operation after {@code position} that the history lacks. */
    private static boolean hasGapAfter(MergedBranches shard, long position) {
        return shard.getRebuildsList().stream()
                        .anyMatch(rebuild -> rebuild.getReportedPosition() > position && hasUnfilledGap(rebuild))
                || MergedRanges.listRanges(shard).stream()
                        .anyMatch(range -> range.getLastPosition() > position && range.getIsHistoryChanged());
    }

    private static boolean hasUnfilledGap(StoreRebuild rebuild) {
        return !rebuild.getIsGapFilled()
                && !Generations.isGenerationStart(rebuild.getReportedPosition())
                && (rebuild.getHasOtherBranch()
                        || rebuild.getReportedPosition()
                                > rebuild.getRestartPoint().getArchivedPosition());
    }
}
