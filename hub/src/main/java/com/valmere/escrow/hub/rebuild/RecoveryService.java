package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.backup.HistoryBackup;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.archive.transfer.Downloader;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Runs the steps of rebuilds and salvages for the stores that this node archives. Confined to the event loop. */
public final class RecoveryService {

    private record Step(HistoryRequest request, CompletableFuture<RenderedResponse> response) {}

    /** A repair cannot finish on diverged replicas, so it must not stop a store. */
    private final Supplier<CompletableFuture<Void>> replicaCheck;

    /** Nor can it finish while the repository is down. */
    private final Supplier<CompletableFuture<?>> writeCheck;

    private final ArchiveStorage storage;
    private final Downloader downloader;
    private final HistoryClient client;
    private final StepParticipants participants;
    private final StoreRebuilder rebuilder;
    private final PageSalvager salvager;
    private final ArchiveComparer comparer;
    private final StatusReader statusReader;
    private final RecoveryEndpoints endpoints;
    private final Int2ObjectOpenHashMap<Step> runningStepByStore = new Int2ObjectOpenHashMap<>();

    public RecoveryService(
            NodeContext context,
            LedgerClient ledger,
            ArchiveStorage storage,
            Downloader downloader,
            HistoryClient client,
            SkuCache skus,
            HistoryBackup backup,
            PageRetainer retainer) {
        this.replicaCheck = () -> ledger.requireEqualReplicas(context.shardCount());
        this.writeCheck = () -> ledger.requireWritableShards(context.shardCount());
        this.storage = storage;
        this.downloader = downloader;
        this.client = client;
        StoreSessions sessions = new StoreSessions(ledger, context.shardCount());

        this.comparer = new ArchiveComparer(context, storage, new HistoryDigests(storage), client, retainer);
        this.participants = new StepParticipants(context.id(), storage, client);
        this.salvager = new PageSalvager(context, sessions, storage, participants, skus);
        this.statusReader = new StatusReader(context, sessions, storage, skus);
        this.rebuilder = new StoreRebuilder(
                context,
                sessions,
                storage,
                participants,
                backup,
                new GapBooker(context, ledger, sessions, storage, salvager));
        this.endpoints = new RecoveryEndpoints(client, context.shardCount());
    }

    public void registerRoutes(Routes routes) {
        endpoints.registerRoutes(routes);
    }

    public CompletableFuture<RenderedResponse> getStatus(int store) {
        return renderResult(statusReader.readStatus(store));
    }

    public CompletableFuture<HistoryDigest> computeDigest(HistoryDigest range) {
        return comparer.computeDigest(range);
    }

    /** Returns whether the hubs have archived different branches, as a store of format version 3 can make them. */
    public CompletableFuture<Boolean> detectFork(int store) {
        return comparer.detectFork(store);
    }

    public CompletableFuture<RenderedResponse> rebuildStore(HistoryRequest request) {
        RestartPoint restartPoint = RestartPoint.newBuilder()
                .setTarget(request.getRebuildTarget())
                .addAllSalvagedLogIds(request.getSalvagedLogIdsList())
                .addAllConflictHashes(request.getConflictHashesList())
                .build();
        long maxCursor = request.hasMaxCursor() ? request.getMaxCursor() : Long.MAX_VALUE;
        return runStep(
                request.getRebuildStore(),
                request,
                store -> replicaCheck.get().thenCompose(_ -> rebuilder.rebuildStore(store, restartPoint, maxCursor)));
    }

    public CompletableFuture<RenderedResponse> checkSalvage(HistoryRequest request) {
        return runStep(
                request.getCheckSalvage(),
                request,
                store -> replicaCheck
                        .get()
                        .thenCompose(_ -> writeCheck.get())
                        .thenCompose(_ -> rebuilder.checkRebuild(store))
                        .thenCompose(_ -> client.detectFork(store))
                        .thenApply(isForked -> {
                            if (isForked) {
                                throw new Problem(
                                        422,
                                        "forked_archive",
                                        "the hubs have archived different branches of store " + store
                                                + "; refill two hubs from the third, and repeat the salvage, which lists what only they had");
                            }
                            return Map.of("store", store);
                        }));
    }

    public CompletableFuture<RenderedResponse> salvagePage(HistoryRequest request) {
        LogPage page = request.getSalvagePage();
        return runStep(
                DecodedPage.parseBlock(page).getStore(),
                request,
                store -> salvager.salvagePage(store, page)
                        .thenCompose(result -> rebuilder.awaitReplication(store).thenApply(_ -> result)));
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
        Step step = runningStepByStore.computeIfAbsent(
                store,
                _ -> new Step(
                        request,
                        renderResult(participants.selectNodes(store, request).thenCompose(_ -> action.apply(store)))));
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
