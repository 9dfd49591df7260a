package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.MergedBranches;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.StoreSeed;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Ends a store's generation: every shard merges the rest of its archived history, and gets the seed from which the store
 * starts again. Repeating it is safe. Confined to the event loop.
 */
record StoreRebuilder(
        NodeContext context,
        StoreSessions sessions,
        ArchiveStorage storage,
        HistoryClient client,
        PendingLineBooker pendingLines) {

    /** @param partialSeed has the target and the salvaged logs */
    CompletableFuture<RebuiltStore> rebuildStore(int store, StoreSeed partialSeed) {
        return sessions.readBranches(store).thenCompose(shards -> {
            shards.forEach(shard -> requirePartitioned(shard.getSession()));
            return bookLinesIfRetired(store, shards)
                    .thenCompose(_ -> readAgreedEnd(store))
                    .thenCompose(end -> rebuildFrom(store, shards, end, partialSeed));
        });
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
    private CompletableFuture<HistoryEnd> readAgreedEnd(int store) {
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .map(node -> client.getPositions(node).thenApply(positions -> positions.get(store))))
                .thenCombine(storage.readHistoryEnd(store), (positions, end) -> {
                    if (positions.stream().anyMatch(position -> position != end.getPosition())) {
                        throw new UnavailableException(
                                "the hubs have archived store " + store + " through different positions: " + positions);
                    }
                    return end;
                });
    }

    private CompletableFuture<RebuiltStore> rebuildFrom(
            int store, List<MergedBranches> shards, HistoryEnd end, StoreSeed partialSeed) {
        long mergedPosition = shards.stream()
                .mapToLong(shard -> shard.getSession().getCursor())
                .reduce(end.getPosition(), Math::max);
        long epoch = shards.stream()
                .mapToLong(shard -> shard.getSession().getEpoch())
                .reduce(0, Math::max);
        StoreSeed seed = Generations.createNextSeed(mergedPosition, epoch)
                .mergeFrom(partialSeed)
                .setArchivedPosition(end.getPosition())
                .build();
        List<Extent> extents = storage.getExtents(store, 0, end.getPosition());
        return context.loop()
                .runInBackground(() -> new RebuildCommands(shards, seed).readHistory(storage, extents))
                .thenCompose(commands -> Futures.awaitAll(commands.stream()
                        .map(command -> sessions.submitCommand(
                                command.getFinalReport().getShard(),
                                LedgerCommand.newBuilder()
                                        .setRebuildStore(command.setLastOperation(end.getLastOperation()))))))
                .thenApply(_ -> new RebuiltStore(store, end.getPosition(), mergedPosition, seed.getPosition()));
    }
}
