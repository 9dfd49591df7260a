package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.ArchivedOrders;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.StockRecordView;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.protocol.Mode;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.RecentSequences;
import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.RestartPoints;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockDecoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.protocol.wire.CardIssue;
import com.valmere.escrow.protocol.wire.Intent;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.TillRange;
import com.valmere.escrow.runtime.http.Problem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives each shard's {@link RebuildStore} command from a store's archived history. Blocking; used once. */
final class RebuildCommands {
    private static final int MAX_LAST_POSITION_COUNT = 32;

    private final List<MergedBranches> shards;
    private final ArchivedHistory history;
    private final List<ShardReconciler> reconcilers = new ArrayList<>();

    /** Reads the history that the shards may lack. {@code inputs} are in shard order. */
    RebuildCommands(List<ShardReconciler.Input> inputs, ArchivedHistory history) throws IOException {
        this.shards = inputs.stream().map(ShardReconciler.Input::branches).toList();
        this.history = history;
        long startPosition = Long.MAX_VALUE;
        for (ShardReconciler.Input input : inputs) {
            reconcilers.add(new ShardReconciler(input, reconcilers.size() + 1, inputs.size(), history));
            startPosition = Math.min(startPosition, reconcilers.getLast().findStartPosition());
        }
        List<Extent> extents = history.extents();
        for (Extent extent :
                extents.subList(findFirstUnreportedIndex(history.storage(), extents, startPosition), extents.size())) {
            history.storage()
                    .openExtent(extent, 0)
                    .forEachRemaining(
                            recorded -> reconcilers.forEach(reconciler -> reconciler.reconcileOperation(recorded)));
        }
        requireKnownItems();
    }

    /** The history names an item by its index, so only a log's catalog or the operator can supply its sku. */
    private void requireKnownItems() {
        for (int shard = 1; shard <= reconcilers.size(); shard++) {
            int lostItemCount = reconcilers.get(shard - 1).countLostItems();
            if (lostItemCount > 0) {
                throw new Problem(
                        422,
                        "lost_items",
                        "shard " + shard + " has lost at least " + lostItemCount + " items that the history of store "
                                + shards.getFirst().getSession().getStore()
                                + " names; give a store's newer disk to --from, or their skus to --lost-items");
            }
        }
    }

    /** Returns the items of {@code shard} whose stock records {@link #createCommands} needs. */
    List<Long> listRevisedKeys(int shard) {
        return reconcilers.get(shard - 1).listRevisedKeys();
    }

    /** {@code stockRecordsByShard} and the result are in shard order. {@code restartPoint} lacks its lists. */
    List<RebuildStore> createCommands(RestartPoint restartPoint, List<List<StockRecordView>> stockRecordsByShard)
            throws IOException {
        List<RebuildStore> commands = new ArrayList<>();
        List<MergedBranches> reconciledShards = new ArrayList<>();
        List<CardIssue> issues = listAbandonedIssues(restartPoint);
        List<StockRevision> revisions = new ArrayList<>();
        for (ShardReconciler reconciler : reconcilers) {
            revisions.add(reconciler.completeRevision());
        }
        List<Long> keys = revisions.stream()
                .flatMap(revision -> revision.listKeys().stream())
                .toList();
        ReplayLoader replays = new ReplayLoader(history, revisions, keys, ReplayLoader.MAX_OPERATION_COUNT);
        for (int index = 0; index < shards.size(); index++) {
            commands.add(reconcilers
                    .get(index)
                    .createCommand(restartPoint, stockRecordsByShard.get(index), replays, issues));
            reconciledShards.add(shards.get(index).toBuilder()
                    .setMergedHistory(commands.getLast().getMergedHistory())
                    .build());
        }
        // A shard needs the orders in every step, to skip the store's import rows.
        RestartPoint.Builder withOrders = restartPoint.toBuilder()
                .addAllOpenOrders(ArchivedOrders.listOpenOrders(history.storage(), history.extents()));
        RestartPoint fullRestartPoint = restartPoint.getTarget() == RestartPoint.Target.TARGET_NONE
                ? withOrders.build()
                : addLists(withOrders, reconciledShards);
        return commands.stream()
                .map(command ->
                        command.toBuilder().setRestartPoint(fullRestartPoint).build())
                .toList();
    }

    /**
     * Returns the accepted issues whose decisions no store will apply. Only the last step knows that, unless the store is retired, whose
     * first step drops its directives.
     */
    private List<CardIssue> listAbandonedIssues(RestartPoint restartPoint) {
        if (restartPoint.getTarget() == RestartPoint.Target.TARGET_NONE
                && !shards.getFirst().getSession().getIsRetiring()) {
            return List.of();
        }
        long retainedPosition = RestartPoints.getRetainedIntentsPosition(restartPoint);
        return shards.stream()
                .flatMap(shard -> shard.getUnacknowledgedIssuesList().stream())
                .filter(issue -> issue.getIntentPosition() > retainedPosition)
                .toList();
    }

    private RestartPoint addLists(RestartPoint.Builder restartPoint, List<MergedBranches> reconciledShards)
            throws IOException {
        ArchiveStorage storage = history.storage();
        List<BlockHeader> headers = new ArrayList<>(storage.readHeaders(history.extents()));
        for (MergedBranches shard : reconciledShards) {
            headers.add(BlockHeader.newBuilder()
                    .addAllTills(shard.getReportedTillsList())
                    .addAllTills(shard.getMergedHistory().getRefusedTillsList())
                    .build());
        }
        restartPoint
                .addAllTills(Block.listHighestSequences(headers))
                .addAllLocallyBlockedKeys(ArchivedItemBlocks.listBlockedKeys(
                        headers, new OperationOrder(reconciledShards.getFirst().getMergedHistory())))
                .addAllPendingDeliveryLines(new PendingLineScanner().findUnbookedLines(reconciledShards, history))
                .addAllResolutionRanges(new PendingLineScanner()
                        .listResolutionRanges(
                                shards.getFirst().getMergedHistory().getSupersededResolutionsList(),
                                storage,
                                history.extents()));
        restartPoint.addAllLastOperationPositions(listLastOperationPositions(restartPoint.build()));
        UnmatchedVoids.addToRestartPoint(restartPoint, storage, history.extents());
        List<TillRange> issueTills = listUnexpiredIssues(restartPoint.getTillsList());
        for (MergedBranches shard : shards) {
            for (Intent intent : shard.getAcceptedIssuesList()) {
                TillRange issue = intent.getIssue();
                if (issueTills.stream()
                        .anyMatch(range -> range.getTill().equals(issue.getTill())
                                && range.getMaxSequence() == issue.getMaxSequence())) {
                    restartPoint
                            .addAcceptedIssuesBuilder()
                            .setTill(issue.getTill())
                            .setSequence(issue.getMaxSequence())
                            .setKey(intent.getKey());
                }
            }
        }
        return restartPoint.addAllIssueTills(issueTills).build();
    }

    /**
     * Returns the last extent with a connected operation that every shard has. A store releases its queued charges
     * before it records such an operation, so nothing in an earlier extent is unreported.
     */
    private static int findFirstUnreportedIndex(ArchiveStorage storage, List<Extent> extents, long minCursor)
            throws IOException {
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

    /** Returns the {@code last_operation_positions} of {@code restartPoint}, by which a later salvage finds what restored hubs lack. */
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
}
