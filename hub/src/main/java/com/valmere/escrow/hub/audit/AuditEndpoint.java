package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.SkuCache;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Starts or polls an audit of all hubs, or the checkpoint that follows one. Confined to the event loop. */
public final class AuditEndpoint {
    private static final long POLL_DURATION_MS = 10_000;
    private static final long RESULT_RETENTION_MS = 60_000;
    private static final int MAX_JOB_COUNT = 256;
    private static final int MAX_DELAY_MS = 60_000;

    /** A store answers for the outcomes of this many days, and a rebuilt one learns them from the archive. */
    public static final int MIN_RETENTION_DAYS = 7;

    public static final int MAX_RETENTION_DAYS = 36_500;

    /** The age of the oldest copy of the hubs that a restore supports. */
    public static final int MAX_DELETION_DELAY_DAYS = 7;

    private record AuditResult(boolean isRunning, List<HubAudit> hubs) {}

    private record CheckpointResult(boolean isRunning, long prunedOperationCount) {}

    private final NodeContext context;
    private final LedgerClient ledger;
    private final HistoryClient client;
    private final SkuCache skus;
    private final Map<String, CompletableFuture<HttpResponse>> resultById = new HashMap<>();

    public AuditEndpoint(NodeContext context, LedgerClient ledger, HistoryClient client, SkuCache skus) {
        this.ledger = ledger;
        this.context = context;
        this.client = client;
        this.skus = skus;
    }

    public void registerRoutes(Routes routes) {
        routes.add("PUT", "/v1/audits/{id}", Routes.Access.ADMIN, List.of("delay_ms", "book_gaps"), this::putAudit);
        routes.add(
                "PUT",
                "/v1/checkpoints/{id}",
                Routes.Access.ADMIN,
                List.of("retention_days", "deletion_delay_days"),
                this::putCheckpoint);
    }

    private CompletableFuture<HttpResponse> putAudit(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        int delayMs = (int) request.getIntegerParameter("delay_ms", 0, MAX_DELAY_MS, 0);
        CompareOptions options = CompareOptions.newBuilder()
                .setBooksGaps(request.getIntegerParameter("book_gaps", 0, 1, 0) == 1)
                .build();
        return pollJob(
                "audit " + request.getPathParameter("id"),
                () -> auditHubs(coordinator -> coordinator.auditHub(delayMs, options))
                        .thenApply(hubs -> new AuditResult(false, hubs)));
    }

    private CompletableFuture<HttpResponse> putCheckpoint(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        String days = Objects.requireNonNullElse(request.getQueryParameter("retention_days"), "");
        long retentionDays = HttpRequest.parseInteger("retention_days", days, MIN_RETENTION_DAYS, MAX_RETENTION_DAYS);
        // The history must be old enough by the clock of every hub node.
        long timeMs = context.loop().getWallTimeMs()
                - AuditCoordinator.MAX_CLOCK_DIFFERENCE.toMillis()
                - TimeUnit.DAYS.toMillis(retentionDays);
        OptionalInt deletionDelayDays = request.getQueryParameter("deletion_delay_days") == null
                ? OptionalInt.empty()
                : OptionalInt.of(
                        (int) request.getIntegerParameter("deletion_delay_days", 0, MAX_DELETION_DELAY_DAYS, 0));
        return pollJob(
                "checkpoint " + request.getPathParameter("id"),
                () -> auditHubs(AuditCoordinator::auditForCheckpoint)
                        .thenCompose(hubs -> {
                            hubs.forEach(AuditEndpoint::requirePassed);
                            return new AuditCoordinator(
                                            context, client, skus, context.id().replica())
                                    .saveCheckpoint(timeMs, deletionDelayDays);
                        })
                        .handle((operationCount, failure) -> {
                            if (failure != null) {
                                throw new Problem(
                                        409,
                                        "checkpoint_failed",
                                        "no history was pruned: " + Futures.describeFailure(failure));
                            }
                            return new CheckpointResult(false, operationCount);
                        }));
    }

    private static void requirePassed(HubAudit audit) {
        if (audit.error() != null || audit.differenceCount() > 0) {
            throw new UnavailableException("the audit does not pass at hub " + audit.hub() + ": "
                    + Objects.requireNonNullElse(audit.error(), audit.differenceCount() + " differences"));
        }
    }

    /** A replica that has dropped reports agrees with the history up to its own positions. */
    private CompletableFuture<List<HubAudit>> auditHubs(Function<AuditCoordinator, CompletableFuture<HubAudit>> audit) {
        return ledger.requireEqualReplicas(context.shardCount())
                .thenCompose(_ -> auditEachHub(audit))
                .thenCompose(this::addStoresWithMissingOperations)
                .exceptionally(
                        failure -> List.of(HubAudit.ofError(context.id().replica(), Futures.describeFailure(failure))));
    }

    private CompletableFuture<List<HubAudit>> auditEachHub(
            Function<AuditCoordinator, CompletableFuture<HubAudit>> audit) {
        return Futures.awaitAll(IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                        .mapToObj(hub -> audit.apply(new AuditCoordinator(context, client, skus, hub))))
                .thenCompose(hubs -> hubs.stream().allMatch(hub -> hub.error() == null)
                        ? addForkedStores(hubs)
                        : CompletableFuture.completedFuture(hubs));
    }

    /** The sums do not show the operations that both the ledger and the archive lack. */
    private CompletableFuture<List<HubAudit>> addStoresWithMissingOperations(List<HubAudit> hubs) {
        return hubs.get(context.id().replica() - 1).error() == null
                ? addUnreportedStores(hubs)
                : CompletableFuture.completedFuture(hubs);
    }

    /** A stale read suffices after the capture step. */
    private CompletableFuture<List<QueryResult>> queryShards(LedgerQuery query) {
        return Futures.awaitAll(
                IntStream.rangeClosed(1, context.shardCount()).mapToObj(shard -> ledger.query(shard, query, true)));
    }

    private CompletableFuture<List<HubAudit>> addUnreportedStores(List<HubAudit> hubs) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        return queryShards(query)
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.getSessionsList().stream())
                        .filter(SessionView::getAwaitsFinalReport)
                        .map(SessionView::getStore)
                        .distinct()
                        .toList())
                .thenApply(stores -> hubs.stream()
                        .map(hub -> hub.withUnreportedStores(stores))
                        .toList());
    }

    /** The sums do not show two branches with equal effects, or a difference that a booked gap has absorbed. */
    private CompletableFuture<List<HubAudit>> addForkedStores(List<HubAudit> hubs) {
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount()).mapToObj(this::listForkedStores))
                .thenApply(storesByShard ->
                        storesByShard.stream().flatMap(List::stream).sorted().toList())
                .thenApply(stores ->
                        hubs.stream().map(hub -> hub.withForkedStores(stores)).toList())
                .exceptionally(failure -> hubs.stream()
                        .map(hub -> hub.hub() == context.id().replica()
                                ? HubAudit.ofError(
                                        hub.hub(),
                                        "cannot compare the hubs' archives: " + Futures.describeFailure(failure))
                                : hub)
                        .toList());
    }

    /** Compares one store at a time, which leaves the nodes' other background threads free. */
    private CompletableFuture<List<Integer>> listForkedStores(int shard) {
        return client.getPositions(NodeId.ofHub(context.id().replica(), shard)).thenCompose(positionByStore -> {
            List<Integer> forkedStores = new ArrayList<>();
            CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
            for (int store : positionByStore.keySet()) {
                result = result.thenCompose(_ -> client.detectFork(store)).thenAccept(isForked -> {
                    if (isForked) {
                        forkedStores.add(store);
                    }
                });
            }
            return result.thenApply(_ -> forkedStores);
        });
    }

    /** Starts {@code job} unless {@code id} is known, and waits a limited time for its result. */
    private CompletableFuture<HttpResponse> pollJob(String id, Supplier<CompletableFuture<?>> job) {
        if (!resultById.containsKey(id) && resultById.size() == MAX_JOB_COUNT) {
            throw Problem.ofOverload("this node holds " + MAX_JOB_COUNT + " audits for up to a minute");
        }
        CompletableFuture<HttpResponse> result = resultById.computeIfAbsent(
                id,
                _ -> job.get()
                        .thenCompose(body -> context.loop().runInBackground(() -> HttpResponse.ofJson(200, body)))
                        .whenComplete(
                                (_, _) -> context.loop().schedule(RESULT_RETENTION_MS, () -> resultById.remove(id))));
        return Futures.awaitOrElse(
                context.loop(), result, POLL_DURATION_MS, HttpResponse.ofJson(202, new AuditResult(true, List.of())));
    }
}
