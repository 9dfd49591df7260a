package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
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
        HistoryClient client,
        HistoryDigests digests,
        ForkRepairer forks,
        PendingLineBooker pendingLines) {

    /** @param partialRestartPoint has the target and the salvaged logs */
    CompletableFuture<RebuiltStore> rebuildStore(int store, RestartPoint partialRestartPoint) {
        return sessions.readBranches(store).thenCompose(shards -> {
            shards.forEach(shard -> requirePartitioned(shard.getSession()));
            return repairForksIfClosed(store, shards)
                    .thenCompose(_ -> bookLinesIfRetired(store, shards))
                    .thenCompose(_ -> readAgreedPosition(store))
                    .thenCompose(archivedPosition -> sessions.readBranches(store)
                            .thenCompose(
                                    current -> rebuildFrom(store, current, archivedPosition, partialRestartPoint)));
        });
    }

    private CompletableFuture<?> repairForksIfClosed(int store, List<MergedBranches> shards) {
        return PageSalvager.isMerged(shards) && shards.stream().noneMatch(MergedBranches::getIsVersion1)
                ? readAgreedPosition(store)
                        .thenCompose(archivedPosition -> forks.repairRange(store, 0, archivedPosition))
                        .thenCompose(_ -> forks.recordRollbacks(store))
                : CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<Void> bookLinesIfRetired(int store, List<MergedBranches> shards) {
        SessionView session = shards.getFirst().getSession();
        return session.getIsRetired() && PageSalvager.isMerged(shards)
                ? pendingLines.bookKnownLines(store, session.getCursor())
                : CompletableFuture.completedFuture(null);
    }

    private static void requirePartitioned(SessionView session) {
        if (session.getIsRetiring() && !session.getIsRetired()) {
            throw new Problem(404, "unknown_store", "there is no open or retired store " + session.getStore());
        }
        if (session.getMode() != SessionMode.SESSION_MODE_PARTITIONED) {
            throw new Problem(409, "store_connected", "store " + session.getStore() + " is still connected to a shard");
        }
    }

    /** Needs all three hubs: one that is down may hold operations that the others lack. */
    private CompletableFuture<Long> readAgreedPosition(int store) {
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .map(node -> client.getPositions(node).thenApply(positions -> positions.get(store))))
                .thenApply(positions -> {
                    if (positions.stream().anyMatch(position -> position != storage.getPosition(store))) {
                        throw new UnavailableException(
                                "the hubs have archived store " + store + " through different positions: " + positions);
                    }
                    return storage.getPosition(store);
                });
    }

    private CompletableFuture<RebuiltStore> rebuildFrom(
            int store, List<MergedBranches> shards, long archivedPosition, RestartPoint partialRestartPoint) {
        long mergedPosition = shards.stream()
                .mapToLong(shard -> shard.getSession().getCursor())
                .reduce(archivedPosition, Math::max);
        long epoch = shards.stream()
                .mapToLong(shard -> shard.getSession().getEpoch())
                .reduce(0, Math::max);
        RestartPoint restartPoint = Generations.createNextRestartPoint(mergedPosition, epoch)
                .mergeFrom(partialRestartPoint)
                .setArchivedPosition(archivedPosition)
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
        ArchivedHistory history = new ArchivedHistory(storage, storage.getExtents(store, 0, archivedPosition));
        return Futures.awaitAll(IntStream.range(0, shards.size())
                        .mapToObj(index -> sessions.readRecords(index + 1, shards.get(index))))
                .thenCompose(records -> context.loop()
                        .runInBackground(
                                () -> new RebuildCommands(shards, records, history, digests).readHistory(restartPoint)))
                .thenCompose(results -> Futures.awaitAll(IntStream.range(0, shards.size())
                        .mapToObj(index -> submitResult(index + 1, shards.get(index), results.get(index)))))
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

    private CompletableFuture<Void> submitResult(int shard, MergedBranches branches, ShardReconciler.Result result) {
        return sessions.appendRecords(
                        shard, branches, result.parts().stream().map(List::of).toList())
                .thenCompose(_ ->
                        sessions.submitCommand(shard, LedgerCommand.newBuilder().setRebuildStore(result.command())));
    }
}
