package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.settlement.SalvagedFingerprints;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.StoreSeed;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Derives each shard's {@link RebuildStore} command from a store's archived history. Blocking; used once. */
final class RebuildCommands {
    private final List<MergedBranches> shards;
    private final StoreSeed seed;
    private final long[] mergedPositions;

    /** No store has used the positions after this one, and some shard has not merged them. */
    private final long salvagedAfterPosition;

    private long previousPosition;

    private final List<HistoryReport> reports;
    private final CountReplay counts = new CountReplay();
    private final BitSet otherBranchIndexes = new BitSet();
    private final List<LongSet> mergedFingerprints;
    private final List<RebuildStore.Builder> commands;

    /** {@code shards} are in shard order. {@code seed} lacks its tills. */
    RebuildCommands(List<MergedBranches> shards, StoreSeed seed) {
        this.shards = shards;
        this.seed = seed;
        this.mergedPositions =
                shards.stream().mapToLong(RebuildCommands::getMergedPosition).toArray();

        this.salvagedAfterPosition = shards.stream()
                .filter(MergedBranches::hasUnusedRebuild)
                .mapToLong(shard -> shard.getSession().getCursor())
                .reduce(Long.MAX_VALUE, Math::min);
        this.mergedFingerprints =
                shards.stream().map(OperationFingerprints::collectSalvaged).toList();
        this.commands = shards.stream().map(_ -> RebuildStore.newBuilder()).toList();
        this.reports = IntStream.rangeClosed(1, shards.size())
                .mapToObj(shard -> new HistoryReport(shards.get(shard - 1), shard, shards.size()))
                .toList();
    }

    /** An earlier rebuild has moved the cursor past history that was still in transfer. */
    private static long getMergedPosition(MergedBranches shard) {
        StoreRebuild earlier = shard.getUnusedRebuild();
        return shard.hasUnusedRebuild()
                ? Math.max(earlier.getReportedPosition(), earlier.getSeed().getArchivedPosition())
                : shard.getSession().getCursor();
    }

    /** Returns the commands in shard order. */
    List<RebuildStore.Builder> readHistory(ArchiveStorage storage, List<Extent> extents) throws IOException {
        for (Extent extent : extents.subList(findFirstUnreportedIndex(storage, extents), extents.size())) {
            storage.openExtent(extent, 0).forEachRemaining(this::addOperation);
        }
        List<Line> stock = counts.computeStock(storage, extents);
        reports.forEach(report -> report.addCount(stock));
        StoreSeed.Builder fullSeed = seed.toBuilder()
                .addAllTills(Block.listHighestSequences(storage.readHeaders(extents)))
                .addAllPendingDeliveryLines(new PendingLineScanner().findUnresolvedLines(storage, extents));
        if (seed.getTarget() != StoreSeed.Target.TARGET_NONE) {
            fullSeed.addAllVoidedIdentities(UnmatchedVoids.findVoidedIdentities(storage, extents));
        }
        return IntStream.range(0, shards.size())
                .mapToObj(index -> commands.get(index)
                        .setSeed(fullSeed)
                        .setHasOtherBranch(otherBranchIndexes.get(index))
                        .setFinalReport(reports.get(index)
                                .buildReport(shards.get(index).getSession().getCursor(), seed.getPosition())))
                .toList();
    }

    /**
     * Returns the last extent with a connected operation that every shard has. A store releases its queued charges
     * before it records such an operation, so nothing in an earlier extent is unreported.
     */
    private int findFirstUnreportedIndex(ArchiveStorage storage, List<Extent> extents) throws IOException {
        long minCursor = Arrays.stream(mergedPositions).min().orElseThrow();
        for (int index = extents.size() - 1; index > 0; index--) {
            if (extents.get(index).afterPosition() >= minCursor) {
                continue;
            }
            BlockDecoder decoder = storage.openExtent(extents.get(index), 0);
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                if (recorded.position() <= minCursor && recorded.mode() == Mode.CONNECTED) {
                    return index;
                }
            }
        }
        return 0;
    }

    private void addOperation(RecordedOperation recorded) {
        if (recorded.position() > salvagedAfterPosition) {
            counts.addSalvaged(recorded);
        }
        for (int index = 0; index < reports.size(); index++) {
            if (recorded.position() > mergedPositions[index]) {
                addUnlessMerged(index, recorded);
            }
            compareWithCursor(index, recorded);
            // A charge that was queued may have been waiting ever since.
            if (recorded.mode() != Mode.CONNECTED || recorded.position() >= mergedPositions[index]) {
                reports.get(index).addIfCharge(recorded);
            }
        }
        previousPosition = recorded.position();
    }

    /** An archive that was restored from an older backup than the shard's gets earlier salvaged operations again. */
    private void addUnlessMerged(int index, RecordedOperation recorded) {
        if (recorded.position() > salvagedAfterPosition && !shards.get(index).getIsVersion1()) {
            long fingerprint = OperationFingerprints.computeFingerprint(recorded);
            RebuildStore.Builder command = commands.get(index);
            if (mergedFingerprints.get(index).contains(fingerprint)) {
                command.setHasRegainedOperations(true);
                return;
            }
            if (command.getSalvagedFingerprintsCount() < SalvagedFingerprints.MAX_COUNT) {
                command.addSalvagedFingerprints(fingerprint);
            }
        }
        reports.get(index).addEffects(recorded);
    }

    /**
     * Compares only the two operations next to the cursor, so that an earlier jump of the store's clock has no effect.
     */
    private void compareWithCursor(int index, RecordedOperation recorded) {
        EventStamp cursor = shards.get(index).getCursorEvent();
        if (cursor.getRecordedAtMs() == 0 || previousPosition >= cursor.getPosition()) {
            return;
        }
        if (recorded.position() <= cursor.getPosition()) {
            otherBranchIndexes.set(index, recorded.recordedAtMs() > cursor.getRecordedAtMs());
        }
        if (recorded.position() >= cursor.getPosition() && recorded.recordedAtMs() < cursor.getRecordedAtMs()) {
            otherBranchIndexes.set(index);
        }
    }
}
