package com.valmere.escrow.hub.archive.rebuild;

import com.valmere.escrow.hub.LedgerClient;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.ledger.Generations;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.RebuildStore;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.wire.SessionMode;
import com.valmere.escrow.protocol.wire.StoreSeed;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Prepares the ledger for a store that lost all its disks: every shard merges the rest of the store's archived history,
 * and gets the seed from which the new store starts. Repeating it is safe. Confined to the event loop.
 */
public final class StoreRebuilder {
    private record Result(int store, long archivedPosition, long mergedPosition, long restartPosition) {}

    private final NodeContext context;
    private final LedgerClient ledger;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final Int2ObjectOpenHashMap<CompletableFuture<RenderedResponse>> runningByStore =
            new Int2ObjectOpenHashMap<>();

    public StoreRebuilder(NodeContext context, LedgerClient ledger, ArchiveStorage storage, HistoryClient client) {
        this.context = context;
        this.ledger = ledger;
        this.storage = storage;
        this.client = client;
    }

    public CompletableFuture<RenderedResponse> rebuildStore(int store, StoreSeed.Target target) {
        runningByStore.values().removeIf(CompletableFuture::isDone);
        return runningByStore.computeIfAbsent(
                store,
                _ -> forEachShard(shard -> getLostSession(store, shard))
                        .thenCompose(sessions -> getAgreedPosition(store)
                                .thenCompose(position -> rebuildFrom(sessions, position, target)))
                        .thenApply(result -> HttpResponse.ofJson(200, result))
                        .exceptionally(failure -> failure.getCause() instanceof Problem problem
                                ? problem.toResponse()
                                : new Problem(503, "no_quorum", Futures.describeFailure(failure)).toResponse())
                        .thenApply(RenderedResponses::fromHttp));
    }

    private CompletableFuture<SessionView> getLostSession(int store, int shard) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setAfter(store - 1).setLimit(1))
                .build();
        return ledger.query(shard, query, false).thenApply(result -> {
            if (result.getSessionsCount() == 0
                    || result.getSessions(0).getStore() != store
                    || isAwaitingRetirement(result.getSessions(0))) {
                throw new Problem(404, "unknown_store", "there is no open or retired store " + store);
            }
            if (result.getSessions(0).getMode() != SessionMode.SESSION_MODE_PARTITIONED) {
                throw new Problem(409, "store_connected", "store " + store + " is still connected to shard " + shard);
            }
            return result.getSessions(0);
        });
    }

    /** Needs all three hubs: one that is down may hold operations that the others lack. */
    private CompletableFuture<Long> getAgreedPosition(int store) {
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                        .map(node -> client.getPositions(node).thenApply(positions -> positions.get(store))))
                .thenApply(positions -> {
                    if (positions.stream().distinct().count() > 1) {
                        throw new Problem(
                                503,
                                "no_quorum",
                                "the hubs have archived store " + store + " through different positions: " + positions);
                    }
                    return positions.getFirst();
                });
    }

    private CompletableFuture<Result> rebuildFrom(
            List<SessionView> sessions, long archivedPosition, StoreSeed.Target target) {
        int store = sessions.getFirst().getStore();
        long mergedPosition = Math.max(
                archivedPosition,
                sessions.stream().mapToLong(SessionView::getCursor).max().orElseThrow());
        long epoch = sessions.stream().mapToLong(SessionView::getEpoch).max().orElseThrow();
        StoreSeed seed = Generations.createNextSeed(mergedPosition, epoch)
                .setTarget(target)
                .setArchivedPosition(archivedPosition)
                .build();
        List<Extent> extents = storage.getExtents(store, 0, archivedPosition);
        return context.loop()
                .runInBackground(() -> new RebuildCommands(sessions, seed).readHistory(storage, extents))
                .thenCompose(commands -> forEachShard(shard -> submitCommand(shard, commands.get(shard - 1))))
                .thenApply(_ -> new Result(store, archivedPosition, mergedPosition, seed.getPosition()));
    }

    private CompletableFuture<CommandResult> submitCommand(int shard, RebuildStore command) {
        return ledger.submit(
                        shard,
                        LedgerCommand.newBuilder().setRebuildStore(command).build())
                .thenApply(result -> {
                    if (result.getStatus() != CommandResult.Status.STATUS_OK) {
                        throw new Problem(409, "conflict", result.getDetail());
                    }
                    return result;
                });
    }

    private <T> CompletableFuture<List<T>> forEachShard(IntFunction<CompletableFuture<T>> call) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount()).mapToObj(call));
    }

    private static boolean isAwaitingRetirement(SessionView session) {
        return session.getIsRetiring() && !session.getIsRetired();
    }
}
