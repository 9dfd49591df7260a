package com.valmere.escrow.hub.rebuild;

import com.google.protobuf.InvalidProtocolBufferException;
import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.query.RenderedResponses;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RestartPoint;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The HTTP endpoints of a rebuild and a salvage. */
record RecoveryEndpoints(HistoryClient client, int shardCount) {
    private static final long STEP_TIMEOUT_MS = 25_000;

    /** One node runs all steps for a store, so they cannot overlap, and its history has a single writer. */
    private static final int COORDINATOR_HUB = 1;

    /**
     * Runs a step that needs only two hubs while the coordinator does not answer. That may still run the same step, which is harmless: a
     * page yields the same operations at the same positions, and {@code max_cursor} admits only one rebuild.
     */
    private static final int FALLBACK_HUB = 2;

    private static final String MAX_CURSOR = "max_cursor";
    private static final String MAX_UPLOADED_POSITION = "max_uploaded_position";

    private record RebuildBody(@Nullable List<Long> conflictHashes) {}

    private record PageBody(@Nullable String page) {}

    void registerRoutes(Routes routes) {
        routes.add(
                "POST",
                "/internal/stores/{store}/rebuild",
                Routes.Access.ADMIN,
                List.of("resync", "salvaged_logs", MAX_CURSOR, MAX_UPLOADED_POSITION),
                this::rebuildStore);
        routes.add("GET", "/internal/stores/{store}/salvage", Routes.Access.READ, this::getStatus);
        routes.add("GET", "/internal/stores/{store}/salvage-check", Routes.Access.ADMIN, this::checkSalvage);

        routes.add(
                "POST",
                "/internal/stores/{store}/salvage",
                Routes.Access.ADMIN,
                List.of(MAX_UPLOADED_POSITION),
                this::salvagePage);
    }

    private CompletableFuture<HttpResponse> rebuildStore(HttpRequest request) {
        RestartPoint.Target target = switch (request.getQueryParameter("resync")) {
            case null -> RestartPoint.Target.TARGET_NEW_NODES;
            case "merge" -> RestartPoint.Target.TARGET_NONE;
            case "restart" -> RestartPoint.Target.TARGET_RUNNING_STORE;
            default -> throw Problem.ofInvalidField("resync", "must be \"merge\", \"restart\" or absent");
        };
        int store = QueryParameters.getStore(request);
        String logIds = request.getQueryParameter("salvaged_logs");
        HistoryRequest.Builder step = createStep(request)
                .setRebuildStore(store)
                .setRebuildTarget(target)
                .addAllConflictHashes(parseConflictHashes(request.getBody()))
                .addAllSalvagedLogIds(logIds == null ? List.of() : List.of(logIds.split(",", -1)));
        findPosition(request, MAX_CURSOR).ifPresent(step::setMaxCursor);
        return callCoordinator(store, step);
    }

    private static HistoryRequest.Builder createStep(HttpRequest request) {
        HistoryRequest.Builder step = HistoryRequest.newBuilder();
        findPosition(request, MAX_UPLOADED_POSITION).ifPresent(step::setMaxUploadedPosition);
        return step;
    }

    private static Optional<Long> findPosition(HttpRequest request, String name) {
        return Optional.ofNullable(request.getQueryParameter(name))
                .map(value -> HttpRequest.parseInteger(name, value, 0, Long.MAX_VALUE));
    }

    private CompletableFuture<HttpResponse> getStatus(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        return client.callAnyHub(
                        Keys.getHomeShard(store, shardCount),
                        HistoryRequest.newBuilder().setGetSalvageStatus(store).build())
                .thenApply(response -> RenderedResponses.toHttp(response.getRendered()));
    }

    private CompletableFuture<HttpResponse> checkSalvage(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        return callCoordinator(store, HistoryRequest.newBuilder().setCheckSalvage(store));
    }

    private CompletableFuture<HttpResponse> salvagePage(HttpRequest request) {
        int store = QueryParameters.getStore(request);
        LogPage page = parsePage(request.getBody());
        int pageStore = DecodedPage.parseBlock(page).getStore();
        if (pageStore != store) {
            throw Problem.ofInvalidField("page", "is from a log of store " + pageStore + ", not of store " + store);
        }
        return callCoordinator(store, createStep(request).setSalvagePage(page));
    }

    private static LogPage parsePage(byte[] body) {
        try {
            PageBody parsed = Json.MAPPER.readValue(body, PageBody.class);
            if (parsed == null || parsed.page() == null) {
                throw Problem.ofInvalidField("page", "is required");
            }
            return LogPage.parseFrom(Base64.getDecoder().decode(parsed.page()));
        } catch (JacksonException | IllegalArgumentException | InvalidProtocolBufferException _) {
            throw DecodedPage.describeMalformedPage();
        }
    }

    private CompletableFuture<HttpResponse> callCoordinator(int store, HistoryRequest.Builder request) {
        NodeId coordinator = NodeId.ofHub(COORDINATOR_HUB, Keys.getHomeShard(store, shardCount));
        CompletableFuture<NodeId> selectedNode = request.hasMaxUploadedPosition()
                ? client.getPositions(coordinator)
                        .handle((_, failure) ->
                                failure == null ? coordinator : NodeId.ofHub(FALLBACK_HUB, coordinator.group()))
                : CompletableFuture.completedFuture(coordinator);
        return selectedNode
                .thenCompose(node -> client.callNode(node, request.build(), STEP_TIMEOUT_MS))
                .thenApply(response -> RenderedResponses.toHttp(response.getRendered()));
    }

    private static List<Long> parseConflictHashes(byte[] body) {
        Problem problem = Problem.ofInvalidField("conflict_hashes", "must be a list of 64-bit integers");
        try {
            RebuildBody parsed = body.length == 0 ? null : Json.MAPPER.readValue(body, RebuildBody.class);
            List<Long> hashes = parsed == null || parsed.conflictHashes() == null ? List.of() : parsed.conflictHashes();
            if (hashes.stream().anyMatch(Objects::isNull)) {
                throw problem;
            }
            return hashes;
        } catch (JacksonException _) {
            throw problem;
        }
    }
}
