package com.valmere.escrow.hub.archive;

import com.valmere.escrow.hub.api.QueryParameters;
import com.valmere.escrow.hub.wire.CompareOptions;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code PUT /v1/audits/{id}}: starts an audit of all hubs, or polls it. Confined to the event loop. */
final class AuditEndpoint {
    private static final long POLL_DURATION_MS = 10_000;
    private static final long RESULT_RETENTION_MS = 60_000;
    private static final int MAX_AUDIT_COUNT = 256;
    private static final int MAX_DELAY_MS = 60_000;

    /** {@code hubs} is empty while the audit runs. */
    private record AuditState(boolean isRunning, List<HubAudit> hubs) {}

    private final NodeContext context;
    private final HistoryClient client;
    private final SkuCache skus;
    private final Map<String, CompletableFuture<HttpResponse>> resultById = new HashMap<>();

    AuditEndpoint(NodeContext context, HistoryClient client, SkuCache skus) {
        this.context = context;
        this.client = client;
        this.skus = skus;
    }

    void registerRoutes(Routes routes) {
        routes.add("PUT", "/v1/audits/{id}", Routes.Access.ADMIN, this::putAudit);
    }

    private CompletableFuture<HttpResponse> putAudit(HttpRequest request) {
        QueryParameters.checkEmptyBody(request);
        String id = request.getPathParameter("id");
        int delayMs = (int) QueryParameters.getInteger(request, "delay_ms", 0, MAX_DELAY_MS, 0);
        CompareOptions options = CompareOptions.newBuilder()
                .setBooksGaps(QueryParameters.getInteger(request, "book_gaps", 0, 1, 0) == 1)
                .build();
        if (!resultById.containsKey(id) && resultById.size() == MAX_AUDIT_COUNT) {
            throw new Problem(429, "overloaded", "this node holds " + MAX_AUDIT_COUNT + " audits; retry in a minute");
        }
        CompletableFuture<HttpResponse> result = resultById.computeIfAbsent(id, _ -> runAudit(id, delayMs, options));
        HttpResponse running = HttpResponse.ofJson(202, new AuditState(true, List.of()));
        return Futures.awaitOrElse(context.loop(), result, POLL_DURATION_MS, running);
    }

    private CompletableFuture<HttpResponse> runAudit(String id, int delayMs, CompareOptions options) {
        return Futures.awaitAll(IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                        .mapToObj(hub -> new AuditCoordinator(context, client, skus, hub).auditHub(delayMs, options)))
                .thenCompose(hubs ->
                        context.loop().runInBackground(() -> HttpResponse.ofJson(200, new AuditState(false, hubs))))
                .whenComplete((_, _) -> context.loop().schedule(RESULT_RETENTION_MS, () -> resultById.remove(id)));
    }
}
