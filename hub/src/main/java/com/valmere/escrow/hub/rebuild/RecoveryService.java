package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.transfer.Downloader;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.protocol.wire.HistoryEnd;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.StoreSeed;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Runs the steps of rebuilds and salvages for the stores that this node archives. Confined to the event loop. */
public final class RecoveryService {
    private record Step(HistoryRequest request, CompletableFuture<RenderedResponse> response) {}

    private final EventLoop loop;
    private final ArchiveStorage storage;
    private final Downloader downloader;
    private final StoreSessions sessions;
    private final StoreRebuilder rebuilder;
    private final PageSalvager salvager;
    private final RecoveryEndpoints endpoints;
    private final Int2ObjectOpenHashMap<Step> runningStepByStore = new Int2ObjectOpenHashMap<>();

    public RecoveryService(
            NodeContext context,
            LedgerClient ledger,
            ArchiveStorage storage,
            Downloader downloader,
            HistoryClient client,
            SkuCache skus) {
        this.loop = context.loop();
        this.storage = storage;
        this.downloader = downloader;
        this.sessions = new StoreSessions(ledger, context.shardCount());

        this.salvager = new PageSalvager(context, sessions, storage, client, skus);
        this.rebuilder = new StoreRebuilder(
                context, sessions, storage, client, new PendingLineBooker(context, ledger, storage, salvager));
        this.endpoints = new RecoveryEndpoints(client, context.shardCount());
    }

    public void registerRoutes(Routes routes) {
        endpoints.registerRoutes(routes);
    }

    public CompletableFuture<RenderedResponse> getStatus(int store) {
        List<Extent> extents = storage.getExtents(store, 0, Long.MAX_VALUE);
        CompletableFuture<HistoryEnd> endFuture = storage.readHistoryEnd(store);
        CompletableFuture<HistorySize> sizeFuture = loop.runInBackground(() -> HistorySize.readSize(storage, extents));
        return renderResult(sessions.readBranches(store)
                .thenCompose(shards ->
                        endFuture.thenCombine(sizeFuture, (end, size) -> SalvageStatus.of(shards, end, size))));
    }

    public CompletableFuture<RenderedResponse> rebuildStore(HistoryRequest request) {
        StoreSeed seed = StoreSeed.newBuilder()
                .setTarget(request.getRebuildTarget())
                .addAllSalvagedLogIds(request.getSalvagedLogIdsList())
                .build();
        return runStep(request.getRebuildStore(), request, store -> rebuilder.rebuildStore(store, seed));
    }

    public CompletableFuture<RenderedResponse> salvagePage(HistoryRequest request) {
        LogPage page = request.getSalvagePage();
        return runStep(DecodedPage.parseBlock(page).getStore(), request, store -> salvager.salvagePage(store, page));
    }

    /** Returns the archived position of {@code store}, once only a hub can add to this node's history of it. */
    public CompletableFuture<Long> getClosedPosition(int store) {
        return downloader.mayFetchFromStore(store)
                ? CompletableFuture.failedFuture(
                        new UnavailableException("a hub still takes history from store " + store))
                : CompletableFuture.completedFuture(storage.getPosition(store));
    }

    /** A repeated request joins the running step, which may outlast a client's timeout. */
    private CompletableFuture<RenderedResponse> runStep(
            int store, HistoryRequest request, IntFunction<CompletableFuture<?>> action) {
        runningStepByStore.values().removeIf(step -> step.response().isDone());
        Step step =
                runningStepByStore.computeIfAbsent(store, _ -> new Step(request, renderResult(action.apply(store))));
        return step.request().equals(request)
                ? step.response()
                : CompletableFuture.failedFuture(
                        new UnavailableException("another step is running for store " + store));
    }

    private static CompletableFuture<RenderedResponse> renderResult(CompletableFuture<?> result) {
        return result.thenApply(body -> HttpResponse.ofJson(200, body))
                .exceptionally(failure -> Futures.unwrapFailure(failure) instanceof Problem problem
                        ? problem.toResponse()
                        : new Problem(503, "no_quorum", Futures.describeFailure(failure)).toResponse())
                .thenApply(RenderedResponses::fromHttp);
    }
}
