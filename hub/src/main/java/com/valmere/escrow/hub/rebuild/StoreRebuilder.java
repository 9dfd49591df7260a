package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.backup.HistoryBackup;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Ends a store's generation: every shard merges the rest of its archived history, and gets the restart point from which
 * the store starts again. Repeating it is safe. Confined to the event loop.
 */
record StoreRebuilder(
        NodeContext context,
        StoreSessions sessions,
        ArchiveStorage storage,
        StepParticipants participants,
        HistoryBackup backup,
        GapBooker gapBooker) {
    private static final long POLL_INTERVAL_MS = 100;
    private static final int MAX_POLL_COUNT = 100;

    /**
     * Fails unless every shard has a leader, all three hubs replicate the store's history, and this node can derive a rebuild from it.
     * Changes nothing, so the store may be connected.
     */
    CompletableFuture<?> checkRebuild(int store) {
        return participants
                .readPositions(store)
                .thenCompose(positions -> awaitReplication(store, Collections.max(positions), MAX_POLL_COUNT))
                .thenCompose(_ -> sessions.readBranches(store))
                .thenCompose(shards -> deriveCommands(
                        store,
                        shards.stream()
                                .map(shard -> new ShardReconciler.Input(shard, List.of()))
                                .toList(),
                        createRestartPoint(shards, storage.getPosition(store)).build()));
    }

    /** Completes once the repository and every participant have this node's history of {@code store}, so that another hub can run the next step. */
    CompletableFuture<Void> awaitReplication(int store) {
        long position = storage.getPosition(store);
        return awaitReplication(store, position, MAX_POLL_COUNT).thenCompose(_ -> backup.awaitBackup(store, position));
    }

    private CompletableFuture<Void> awaitReplication(int store, long position, int remainingPollCount) {
        return participants.readPositions(store).thenCompose(positions -> {
            if (Collections.min(positions) >= position) {
                return CompletableFuture.completedFuture(null);
            }
            if (remainingPollCount == 0) {
                throw createPositionMismatch(store, positions);
            }
            return Futures.createTimer(context.loop(), POLL_INTERVAL_MS)
                    .thenCompose(_ -> awaitReplication(store, position, remainingPollCount - 1));
        });
    }

    /** @param partialRestartPoint has the target and the salvaged logs */
    CompletableFuture<RebuiltStore> rebuildStore(int store, RestartPoint partialRestartPoint, long maxCursor) {
        return sessions.readBranches(store).thenCompose(shards -> {
            shards.forEach(shard -> requirePartitioned(shard.getSession(), partialRestartPoint.getTarget()));
            requireMaxCursor(shards, maxCursor);
            return bookLinesIfMerged(store, shards)
                    .thenCompose(_ -> readAgreedPosition(store))
                    .thenCompose(position -> backup.awaitBackup(store, position).thenApply(_ -> position))
                    .thenCompose(
                            archivedPosition -> sessions.readBranches(store).thenCompose(current -> {
                                requireMaxCursor(current, maxCursor);
                                return rebuildFrom(store, current, archivedPosition, partialRestartPoint);
                            }));
        });
    }

    private CompletableFuture<Void> bookLinesIfMerged(int store, List<MergedBranches> shards) {
        return PageSalvager.isMerged(shards)
                ? gapBooker.bookOperations(store)
                : CompletableFuture.completedFuture(null);
    }

    private static void requireMaxCursor(List<MergedBranches> shards, long maxCursor) {
        long cursor = getMergedPosition(shards, 0);
        if (cursor > maxCursor) {
            throw new Problem(
                    409, "conflict", "a shard's cursor is " + cursor + ", which exceeds max_cursor " + maxCursor);
        }
    }

    private static void requirePartitioned(SessionView session, RestartPoint.Target target) {
        if (session.getIsRetiring() && !session.getIsRetired() && target != RestartPoint.Target.TARGET_NONE) {
            throw new Problem(404, "unknown_store", "there is no open or retired store " + session.getStore());
        }
        if (session.getMode() != SessionMode.SESSION_MODE_PARTITIONED) {
            throw new Problem(409, "store_connected", "store " + session.getStore() + " is still connected to a shard");
        }
    }

    private CompletableFuture<Long> readAgreedPosition(int store) {
        return participants.readPositions(store).thenApply(positions -> {
            if (positions.stream().anyMatch(position -> position != storage.getPosition(store))) {
                throw createPositionMismatch(store, positions);
            }
            return storage.getPosition(store);
        });
    }

    private static UnavailableException createPositionMismatch(int store, List<Long> positions) {
        return new UnavailableException(
                "the hubs have archived store " + store + " through different positions: " + positions);
    }

    private static long getMergedPosition(List<MergedBranches> shards, long archivedPosition) {
        return shards.stream()
                .mapToLong(shard -> shard.getSession().getCursor())
                .reduce(archivedPosition, Math::max);
    }

    private static RestartPoint.Builder createRestartPoint(List<MergedBranches> shards, long archivedPosition) {
        long epoch = shards.stream()
                .mapToLong(shard -> shard.getSession().getEpoch())
                .reduce(0, Math::max);
        return Generations.createNextRestartPoint(getMergedPosition(shards, archivedPosition), epoch)
                .setArchivedPosition(archivedPosition);
    }

    private CompletableFuture<List<RebuildStore>> deriveCommands(
            int store, List<ShardReconciler.Input> inputs, RestartPoint restartPoint) {
        ArchivedHistory history =
                new ArchivedHistory(storage, storage.getExtents(store, 0, restartPoint.getArchivedPosition()));
        return context.loop()
                .runInBackground(() -> new RebuildCommands(inputs, history))
                .thenCompose(commands -> Futures.awaitAll(IntStream.rangeClosed(1, inputs.size())
                                .mapToObj(shard ->
                                        sessions.readStockRecords(shard, store, commands.listRevisedKeys(shard))))
                        .thenCompose(records ->
                                context.loop().runInBackground(() -> commands.createCommands(restartPoint, records))));
    }

    private CompletableFuture<RebuiltStore> rebuildFrom(
            int store, List<MergedBranches> shards, long archivedPosition, RestartPoint partialRestartPoint) {
        long mergedPosition = getMergedPosition(shards, archivedPosition);
        RestartPoint restartPoint = createRestartPoint(shards, archivedPosition)
                .mergeFrom(partialRestartPoint)
                .build();
        if (isRepetition(shards, restartPoint)) {
            long reportedPosition = shards.stream()
                    .mapToLong(shard -> shard.getUnusedRebuild().getReportedPosition())
                    .reduce(archivedPosition, Math::max);
            return CompletableFuture.completedFuture(new RebuiltStore(
                    store,
                    archivedPosition,
                    reportedPosition,
                    shards.getFirst().getSession().getCursor()));
        }
        return Futures.awaitAll(IntStream.range(0, shards.size())
                        .mapToObj(index -> sessions.readUndoLog(index + 1, shards.get(index))))
                .thenCompose(inputs -> deriveCommands(store, inputs, restartPoint))
                .thenCompose(commands -> Futures.awaitAll(commands.stream()
                        .map(command ->
                                sessions.submitRebuild(command.getFinalReport().getShard(), command))))
                .thenApply(_ -> new RebuiltStore(store, archivedPosition, mergedPosition, restartPoint.getPosition()));
    }

    /**
     * Returns whether every shard already offers new nodes one restart point for the same history. They may have adopted it
     * without having reported yet, so a delayed duplicate of the request must not supersede it.
     */
    private static boolean isRepetition(List<MergedBranches> shards, RestartPoint requested) {
        RestartPoint offered = shards.getFirst().getUnusedRebuild().getRestartPoint();
        return requested.getTarget() == RestartPoint.Target.TARGET_NEW_NODES
                && offered.getTarget() == requested.getTarget()
                && offered.getArchivedPosition() == requested.getArchivedPosition()
                && shards.stream()
                        .allMatch(shard -> shard.hasUnusedRebuild()
                                && shard.getUnusedRebuild().getRestartPoint().equals(offered));
    }
}
