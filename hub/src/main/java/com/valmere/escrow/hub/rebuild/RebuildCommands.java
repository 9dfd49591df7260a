package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.hub.wire.MergeRecord;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.MergedHistory;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.StockObservation;
import com.valmere.escrow.protocol.wire.TillRange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives each shard's {@link RebuildStore} command from a store's archived history. Blocking; used once. */
final class RebuildCommands {
    private static final int MAX_LAST_POSITION_COUNT = 32;

    private final List<MergedBranches> shards;
    private final List<List<MergeRecord>> recordsByShard;
    private final ArchivedHistory history;
    private final HistoryDigests digests;
    private final List<HistoryReport> reports = new ArrayList<>();
    private final List<ShardReconciler> reconcilers = new ArrayList<>();
    private final long[] reconciledPositions;
    private final CountReplay counts;
    private final BitSet otherBranchIndexes = new BitSet();
    private final BlockHeader.Builder unarchivedTills = BlockHeader.newBuilder();
    private long previousPosition;

    /** {@code shards} and {@code recordsByShard} are in shard order. */
    RebuildCommands(
            List<MergedBranches> shards,
            List<List<MergeRecord>> recordsByShard,
            ArchivedHistory history,
            HistoryDigests digests)
            throws IOException {
        this.shards = shards;
        this.recordsByShard = recordsByShard;
        this.history = history;
        this.digests = digests;
        this.counts = new CountReplay(new OperationOrder(recordsByShard));
        recordsByShard.stream()
                .flatMap(List::stream)
                .forEach(record ->
                        unarchivedTills.addAllTills(record.getRefusedTills().getTillsList()));
        shards.forEach(shard -> unarchivedTills.addAllTills(shard.getReportedTillsList()));
        this.reconciledPositions = new long[shards.size()];
        for (int index = 0; index < shards.size(); index++) {
            reports.add(new HistoryReport(shards.get(index), index + 1, shards.size()));
            reconcilers.add(new ShardReconciler(
                    shards.get(index), recordsByShard.get(index), history, digests, reports.getLast(), counts));
            reconciledPositions[index] = reconcilers.getLast().findReconciledPosition();
        }
    }

    /** Returns the results in shard order. {@code restartPoint} lacks its tills. */
    List<ShardReconciler.Result> readHistory(RestartPoint restartPoint) throws IOException {
        ArchiveStorage storage = history.storage();
        List<Extent> extents = history.extents();
        for (Extent extent : extents.subList(findFirstUnreportedIndex(storage, extents), extents.size())) {
            storage.openExtent(extent, 0).forEachRemaining(this::addOperation);
        }
        reconcilers.forEach(ShardReconciler::removeSupersededOperations);
        List<StockObservation> stock = counts.computeStock(storage, extents);
        reports.forEach(report -> report.addCount(stock, counts));
        RestartPoint.Builder fullRestartPoint = restartPoint.toBuilder();
        if (restartPoint.getTarget() != RestartPoint.Target.TARGET_NONE) {
            List<BlockHeader> headers = new ArrayList<>(storage.readHeaders(extents));
            headers.add(unarchivedTills.build());
            fullRestartPoint
                    .addAllTills(Block.listHighestSequences(headers))
                    .addAllPendingDeliveryLines(
                            new PendingLineScanner().findUnresolvedLines(shards, recordsByShard, history))
                    .addAllResolutionRanges(new PendingLineScanner()
                            .listResolutionRanges(reconcilers.getFirst().listSupersededOperations(), storage, extents));
            fullRestartPoint.addAllLastOperationPositions(listLastOperationPositions(restartPoint));
            UnmatchedVoids.addToRestartPoint(fullRestartPoint, storage, extents);
            fullRestartPoint.addAllIssueTills(listUnexpiredIssues(fullRestartPoint.getTillsList()));
        }
        int store = shards.getFirst().getSession().getStore();
        HistoryDigest wholeRange = HistoryDigest.newBuilder()
                .setStore(store)
                .setLastPosition(history.getPosition())
                .build();
        MergedHistory mergedHistory = MergedHistory.newBuilder()
                .setStore(store)
                .setDigest(digests.computeDigest(wholeRange, extents))
                .setLastOperation(history.findLastOperation(0, history.getPosition()))
                .build();
        RangeIdentities identities = new RangeIdentities(history);
        List<ShardReconciler.Result> results = new ArrayList<>();
        for (int index = 0; index < shards.size(); index++) {
            RebuildStore.Builder command = RebuildStore.newBuilder()
                    .setRestartPoint(fullRestartPoint)
                    .setHasOtherBranch(otherBranchIndexes.get(index));
            // The merge that closes the history precedes the logs' proofs.
            if (shards.get(index).hasUnusedRebuild() && !shards.get(index).getIsVersion1()) {
                command.setUncertainIdentities(reconcilers.get(index).findUncertainIdentities());
            }
            results.add(reconcilers.get(index).finishRebuild(command, mergedHistory, identities));
        }
        return results;
    }

    /**
     * Returns the last extent with a connected operation that every shard has. A store releases its queued charges
     * before it records such an operation, so nothing in an earlier extent is unreported.
     */
    private int findFirstUnreportedIndex(ArchiveStorage storage, List<Extent> extents) throws IOException {
        long minCursor = Arrays.stream(reconciledPositions).min().orElseThrow();
        for (int index = extents.size() - 1; index > 0; index--) {
            if (extents.get(index).afterPosition() >= minCursor) {
                continue;
            }
            BlockDecoder decoder = storage.openExtent(extents.get(index), 0);
            for (RecordedOperation recorded = decoder.readNext(); recorded != null; recorded = decoder.readNext()) {
                if (recorded.position() <= minCursor && isLoggedWhileConnected(recorded)) {
                    return index;
                }
            }
        }
        return 0;
    }

    /** A signup or a gift-card issue has the mode of its request, but the position of its decision, which may follow a cut. */
    private static boolean isLoggedWhileConnected(RecordedOperation recorded) {
        Operation operation = recorded.request().operation();
        return recorded.mode() == Mode.CONNECTED
                && !(operation instanceof Operation.AccountSignup || operation instanceof Operation.GiftCardIssue);
    }

    /** Returns the {@code last_operation_positions} of {@code restartPoint}, by which a resync finds what restored hubs lack. */
    private List<Long> listLastOperationPositions(RestartPoint restartPoint) throws IOException {
        List<Long> positions = new ArrayList<>();
        long position = history.findLastOperation(0, history.getPosition()).getPosition();
        for (int count = 0; position > 0 && count < MAX_LAST_POSITION_COUNT; count++) {
            if (!Generations.isSalvagePosition(position) || !isSalvagedFromCurrentLog(position, restartPoint)) {
                positions.addFirst(position);
            }
            position = history.findLastOperation(0, Generations.getHalfStart(position))
                    .getPosition();
        }
        return positions;
    }

    /** Returns whether the salvage at {@code position} read only the store's log, and no rebuild has replaced that log since. */
    private boolean isSalvagedFromCurrentLog(long position, RestartPoint restartPoint) {
        List<RestartPoint> laterRestarts = Stream.concat(
                        shards.getFirst().getRebuildsList().stream().map(StoreRebuild::getRestartPoint),
                        Stream.of(restartPoint))
                .filter(later -> later.getPosition() > position && later.getTarget() != RestartPoint.Target.TARGET_NONE)
                .toList();
        return RestartPoints.isSoleBranch(laterRestarts.getFirst())
                && laterRestarts.stream().noneMatch(later -> later.getTarget() == RestartPoint.Target.TARGET_NEW_NODES);
    }

    private List<TillRange> listUnexpiredIssues(List<TillRange> expiredTills) {
        Map<String, Long> expiredSequenceByTill =
                expiredTills.stream().collect(Collectors.toMap(TillRange::getTill, TillRange::getMaxSequence));
        RecentSequences issues = new RecentSequences();
        shards.forEach(shard -> issues.addTills(shard.getIssueTillsList().stream()
                .filter(issue -> issue.getMaxSequence() > expiredSequenceByTill.getOrDefault(issue.getTill(), -1L))
                .toList()));
        return issues.listTills();
    }

    private void addOperation(RecordedOperation recorded) {
        for (int index = 0; index < reports.size(); index++) {
            if (recorded.position() > reconciledPositions[index]) {
                reconcilers.get(index).reconcileOperation(recorded);
            }
            compareWithCursor(index, recorded);
            // A charge that was queued may have been waiting ever since.
            boolean mayBeQueued = recorded.mode() != Mode.CONNECTED
                    || recorded.position() == shards.get(index).getSession().getCursor();
            if (mayBeQueued && !Generations.isSalvagePosition(recorded.position())) {
                reports.get(index).addIfCharge(recorded);
            }
        }
        previousPosition = recorded.position();
    }

    /** Compares only the two operations next to the cursor, so that an earlier jump of the store's clock has no effect. */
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
