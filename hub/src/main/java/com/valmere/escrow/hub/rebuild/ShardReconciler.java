package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.MergedRange;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SalvagedRange;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.UnconfirmedReport;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.KeySums;
import com.valmere.escrow.protocol.wire.RestartPoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * Derives one shard's part of a rebuild. Afterwards the shard's sums of the store are those of its history, of its {@link Gap}s, and of
 * its {@link StockRevision}s. So each operation of the history counts once, and none that the shard has merged is retracted.
 * Blocking; used once.
 */
final class ShardReconciler {
    /** One shard's state of a store, read without a change in between. */
    record Input(MergedBranches branches, List<UnconfirmedReport> undoLog) {}

    private static final int MAX_RECONCILED_HASH_COUNT = 65_536;

    private final MergedBranches shard;
    private final ArchivedHistory history;
    private final boolean isHomeShard;
    private final LongPredicate isOwnKey;
    private final HistoryReport report;
    private final NetSums addedSums;
    private final List<Gap> gaps = new ArrayList<>();
    private final NavigableMap<Long, SalvagedRange> salvagedRanges;
    private final StockRevision revision;
    private final Set<Long> lostHashes;
    private final List<Long> reconciledHashes;

    /** The history through this position was reconciled by the last rebuild. */
    private final long reconciledPosition;

    /** What the reports of the generation that now ends have covered. It may be empty. */
    private final MergedRange reportedRange;

    private final int shardCount;
    private boolean changesSealedGap;
    private int maxItemIndex = -1;

    ShardReconciler(Input input, int shardNumber, int shardCount, ArchivedHistory history) throws IOException {
        this.shard = input.branches();
        this.history = history;
        this.shardCount = shardCount;
        int store = shard.getSession().getStore();
        isHomeShard = Keys.getHomeShard(store, shardCount) == shardNumber;
        isOwnKey = key -> Keys.getShard(key, shardCount) == shardNumber;
        report = new HistoryReport(store, shardNumber, shardCount);
        addedSums = new NetSums(isOwnKey);
        lostHashes = MergedRanges.listLostHashes(shard);
        reconciledHashes = new ArrayList<>(shard.getMergedHistory().getReconciledHashesList());
        salvagedRanges = OperationOrder.listRanges(shard.getMergedHistory());
        revision = new StockRevision(shard, history, isOwnKey);
        reconciledPosition = getReconciledPosition(shard);
        reportedRange = createReportedRange(input.undoLog());
        changesSealedGap = MergedRanges.hasSealedGap(reportedRange);
        MergedRanges.listRanges(shard).forEach(range -> gaps.add(new Gap(range, isOwnKey)));
        if (reportedRange.getLastPosition() > reportedRange.getAfterPosition() || reportedRange.getIsHistoryChanged()) {
            gaps.add(new Gap(reportedRange, isOwnKey));
        }
        shard.getMergedHistory().getSupersededHashesList().forEach(this::takeFromGap);
    }

    /** Returns the position through which the last rebuild has reconciled the history with {@code shard}. */
    static long getReconciledPosition(MergedBranches shard) {
        return shard.getRebuildsCount() == 0
                ? 0
                : shard.getRebuildsList().getLast().getRestartPoint().getArchivedPosition();
    }

    /** Returns a position through which the history needs no reconciliation. */
    long findStartPosition() throws IOException {
        // An earlier rebuild may have moved the cursor past history that was still in transfer.
        return history.findLastOperation(reconciledPosition, reportedRange.getAfterPosition())
                                .getPosition()
                        > 0
                ? reconciledPosition
                : reportedRange.getConfirmedPosition();
    }

    /** Must be called for each operation after {@link #findStartPosition}, in order. Earlier ones may still have a queued charge. */
    void reconcileOperation(RecordedOperation recorded) {
        long position = recorded.position();
        boolean isSalvaged = Generations.isSalvagePosition(position);
        boolean isNew = position > reconciledPosition && (isSalvaged || !isConfirmed(position));
        // A charge that was queued may have been waiting ever since.
        // A page has staged one in a sealed gap at its original position, by which version 1 remembers it.
        if ((isNew && !isInSealedGap(recorded))
                || (!isSalvaged
                        && (recorded.mode() != Mode.CONNECTED
                                || position == shard.getSession().getCursor()))) {
            report.addIfCharge(recorded);
        }
        if (!isNew) {
            return;
        }
        long hash = ReportHashes.computeLongHash(recorded);
        if (isInSealedGap(recorded) || lostHashes.contains(hash)) {
            changesSealedGap = true;
            report.addIntent(recorded, true);
            return;
        }
        reconciledHashes.add(hash);
        recorded.getLines().stream()
                .filter(line -> isOwnKey.test(line.itemKey()))
                .forEach(line -> maxItemIndex = Math.max(maxItemIndex, Keys.getItemIndex(line.itemKey(), shardCount)));
        Optional<Gap> gap = takeFromGap(ReportHashes.computeHash(recorded));
        gap.ifPresentOrElse(matched -> matched.removeSums(recorded), () -> report.addIfVoid(recorded));
        addedSums.addOperation(recorded);
        revision.addOperation(recorded);
        // An intent has no hash, and a shard can merge past one without accepting it.
        if (isSalvaged || position > shard.getSession().getCursor()) {
            report.addIntent(recorded, false);
        }
    }

    /** Returns how many items the shard must gain before it can merge the history. Must follow the last {@link #reconcileOperation}. */
    int countLostItems() {
        return shard.hasIncompleteCatalogSize() ? Math.max(0, maxItemIndex + 1 - shard.getIncompleteCatalogSize()) : 0;
    }

    /** Returns the items whose records {@link #createCommand} needs. Must follow the last {@link #reconcileOperation}. */
    List<Long> listRevisedKeys() {
        return revision.listKeys();
    }

    /** Returns the revision whose replays {@link #createCommand} needs. Call it once, after the last {@link #reconcileOperation}. */
    StockRevision completeRevision() throws IOException {
        gaps.forEach(gap -> revision.addGap(gap.getRange(), gap.buildRange()));
        revision.coverRevisedOperations();
        return revision;
    }

    /** @param unacknowledgedIssues those of all shards */
    RebuildStore createCommand(
            RestartPoint restartPoint,
            List<StockRecordView> stockRecords,
            ReplayLoader replays,
            List<CardIssue> unacknowledgedIssues)
            throws IOException {
        MergedHistory previous = shard.getMergedHistory();
        MergedHistory.Builder next = previous.toBuilder()
                .clearRanges()
                .clearPendingMoves()
                .addAllReplayedMoves(previous.getPendingMovesList())
                .clearSupersededHashes()
                .clearReconciledHashes()
                .addAllReconciledHashes(reconciledHashes.subList(
                        Math.max(0, reconciledHashes.size() - MAX_RECONCILED_HASH_COUNT), reconciledHashes.size()))
                .setLastOperation(history.findLastOperation(0, history.getPosition()));
        RebuildStore.Builder command =
                RebuildStore.newBuilder().setRestartPoint(restartPoint).setChangesGaps(changesSealedGap);
        for (Gap gap : gaps) {
            MergedRange range = gap.buildRange();
            next.addRanges(range);
            addedSums.addSums(
                    NetSums.subtractSums(range.getGapSums(), gap.getRange().getGapSums()));

            if (range.getGapHashesCount() == 0
                    && previous.getProvenPositionsList().contains(range.getLastPosition())) {
                command.addFilledGapPositions(range.getLastPosition());
            }
        }
        KeySums revisedSums = revision.computeSums(stockRecords, replays);
        addedSums.addSums(revisedSums);
        NetSums replaySums = new NetSums(isOwnKey);
        replaySums.addSums(previous.getReplaySums());
        replaySums.addSums(revisedSums);
        next.setReplaySums(replaySums.build())
                .clearRevisedRanges()
                .addAllRevisedRanges(revision.listRevisedRanges(revisedSums))
                .clearUncertainItems()
                .addAllUncertainItems(revision.listUncertainItems(previous.getUncertainItemsList()))
                .clearRefusedTills()
                .addAllRefusedTills(Block.listHighestSequences(List.of(BlockHeader.newBuilder()
                        .addAllTills(previous.getRefusedTillsList())
                        .build())));
        if (isHomeShard) {
            next.clearUnconfirmedOperations()
                    .addAllUnconfirmedOperations(
                            UnconfirmedOperations.listUndecided(previous, unacknowledgedIssues, history));
        }
        if (restartPoint.getTarget() != RestartPoint.Target.TARGET_NONE) {
            next.clearRejectedIssues();
        }
        return command.setMergedHistory(next)
                .setFinalReport(report.buildReport(
                        shard.getSession().getCursor(), restartPoint.getPosition(), addedSums.buildWithAllBalances()))
                .build();
    }

    private Optional<Gap> takeFromGap(int hash) {
        for (Gap gap : gaps) {
            if (gap.removeHash(hash)) {
                return Optional.of(gap);
            }
        }
        return Optional.empty();
    }

    private boolean isConfirmed(long position) {
        return gaps.stream()
                .map(Gap::getRange)
                .anyMatch(range ->
                        position > range.getAfterPosition() && position <= MergedRanges.getConfirmedPosition(range));
    }

    /** No log has a void that a salvage has derived. */
    private boolean isInSealedGap(RecordedOperation recorded) {
        Map.Entry<Long, SalvagedRange> range = salvagedRanges.lowerEntry(recorded.position());
        return range != null
                && recorded.position() <= range.getValue().getMergedPosition()
                && !recorded.request().identity().till().equals(Identity.SALVAGE_TILL);
    }

    private MergedRange createReportedRange(List<UnconfirmedReport> undoLog) throws IOException {
        long cursor = shard.getSession().getCursor();
        long afterPosition = Generations.getGenerationStart(cursor);
        // A history that continues in a later generation has an empty block in place of this one's gap.
        long generationEnd = Generations.isSameGeneration(history.getPosition(), cursor)
                ? history.getPosition()
                : history.findLastOperation(afterPosition, OperationOrder.getGenerationEnd(cursor))
                        .getPosition();
        MergedRange.Builder range = MergedRange.newBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(cursor)
                .setLastOperation(history.findLastOperation(afterPosition, cursor))
                .setArchivedPosition(Math.clamp(generationEnd, afterPosition, cursor))
                .setIsHistoryChanged(
                        history.hasLostOperation(shard.getMergedHistory().getLastOperation()));
        if (shard.getCursorEvent().getPosition() == cursor) {
            range.setLastEvent(shard.getCursorEvent());
        }
        // No operation can be deducted from the sums of a report without hashes, with pruned operations, or with counts
        // of version 3.
        long prunedPosition = history.findPrunedPosition();
        long confirmedPosition = undoLog.stream()
                .filter(entry -> entry.getStartPosition() < prunedPosition
                        || entry.getSums().getObservationsCount() > 0
                        || entry.getRequestHashesList().equals(ReportHashes.OMITTED))
                .mapToLong(UnconfirmedReport::getEndPosition)
                .reduce(Math.clamp(shard.getConfirmedPosition(), afterPosition, cursor), Math::max);
        NetSums sums = new NetSums(isOwnKey);
        for (UnconfirmedReport entry : undoLog) {
            if (entry.getEndPosition() > confirmedPosition) {
                range.addAllGapHashes(entry.getRequestHashesList()).addAllTransferBlocks(entry.getTransferBlocksList());
                sums.addSums(entry.getSums());
            } else if (entry.getEndPosition() == confirmedPosition) {
                range.setConfirmedHash(entry.getEndHash());
            }
        }
        return range.setConfirmedPosition(confirmedPosition)
                .setGapSums(sums.build())
                .build();
    }
}
