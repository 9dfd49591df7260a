package com.valmere.escrow.store.salvage;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/** Serves one node's event logs to a salvage. All of them only read, so a till token suffices. */
public record SalvageEndpoints(
        NodeContext context, Replica<?> replica, StoreStateMachine stateMachine, PreservedLogs preservedLogs) {
    /** The name of the log that the store's group writes. */
    public static final String CURRENT_LOG = "current";

    /** Each identity costs the event loop a lookup in the log's files. */
    public static final int MAX_IDENTITY_COUNT = 500;

    /** What one node holds, with or without a quorum. */
    public record NodeLogs(
            long position,
            List<PreservedLogs.Description> preservedLogs,
            List<PreservedLogs.SalvagedLog> salvagedLogs) {
        /** A node of an earlier release may send no {@code salvagedLogs}. */
        public NodeLogs {
            salvagedLogs = Objects.requireNonNullElse(salvagedLogs, List.of());
        }

        /** Returns the names of the salvaged logs that are not among {@code knownLogIds}, as after a restore of the hubs. */
        public List<String> listForgottenLogs(List<String> knownLogIds) {
            return salvagedLogs.stream()
                    .filter(log -> !knownLogIds.contains(log.logId()))
                    .map(PreservedLogs.SalvagedLog::name)
                    .toList();
        }
    }

    /** The body of the request and of the response of {@code settled-requests}. */
    public record RequestKeys(List<RequestKey> requests) {}

    /** The body of the request and of the response of {@code recorded-identities}. */
    public record Identities(List<Identity> identities) {}

    /** The response of {@code skus}. */
    public record SkuPage(List<String> skus) {}

    private interface LogQuery {
        Object readBody(SalvageSource log) throws IOException;
    }

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/internal/logs", Routes.Access.REPAIR, _ -> listLogs());
        routes.add(
                "GET",
                "/internal/logs/{name}",
                Routes.Access.REPAIR,
                List.of("after", "stamp_positions"),
                this::readPage);
        routes.add(
                "GET", "/internal/logs/{name}/skus", Routes.Access.REPAIR, List.of("shard", "after"), this::readSkus);
        routes.add("GET", "/internal/logs/{name}/doubts", Routes.Access.REPAIR, List.of("after"), this::readDoubts);
        routes.add("POST", "/internal/logs/{name}/settled-requests", Routes.Access.REPAIR, this::findSettledRequests);
        routes.add("POST", "/internal/recorded-identities", Routes.Access.REPAIR, this::findRecordedIdentities);
        routes.add("GET", "/internal/log-summary", Routes.Access.REPAIR, List.of("stamp_positions"), this::getSummary);
        routes.add(
                "GET", "/v1/unmerged-operations", Routes.Access.READ, List.of("after"), this::listUnmergedOperations);
    }

    private CompletableFuture<HttpResponse> listLogs() {
        return CompletableFuture.completedFuture(HttpResponse.ofJson(
                200,
                new NodeLogs(
                        getState().getLog().getPosition(),
                        preservedLogs.listLogs(),
                        preservedLogs.listSalvagedLogs())));
    }

    private CompletableFuture<HttpResponse> readPage(HttpRequest request) {
        String name = request.getPathParameter("name");
        long afterPosition = request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0);
        List<Long> stampPositions = parseStampPositions(request);
        return readLog(request, log -> {
            SalvageSource.Page page = log.readPage(afterPosition, stampPositions);
            return name.equals(CURRENT_LOG) ? page : new SalvageSource.Page(preservedLogs.getLogId(name), page.page());
        });
    }

    private CompletableFuture<HttpResponse> readSkus(HttpRequest request) {
        int shard = (int) request.getIntegerParameter("shard", 1, context.shardCount(), 1);
        int firstIndex = (int) request.getIntegerParameter("after", 0, Integer.MAX_VALUE / 2, 0);
        return readLog(request, log -> new SkuPage(log.readSkus(shard, firstIndex)));
    }

    private CompletableFuture<HttpResponse> readDoubts(HttpRequest request) {
        int startIndex = (int) request.getIntegerParameter("after", 0, Integer.MAX_VALUE, 0);
        return readLog(request, log -> log.readDoubts().encodePage(startIndex));
    }

    private CompletableFuture<HttpResponse> findSettledRequests(HttpRequest request) {
        List<RequestKey> keys = parseRequestKeys(request.getBody());
        return readLog(request, log -> new RequestKeys(log.findSettledRequests(keys)));
    }

    private CompletableFuture<HttpResponse> findRecordedIdentities(HttpRequest request) {
        List<Identity> identities = parseBody(
                        request.getBody(),
                        Identities.class,
                        body -> body.identities() != null
                                && body.identities().size() <= MAX_IDENTITY_COUNT
                                && body.identities().stream()
                                        .allMatch(identity -> identity != null && identity.till() != null),
                        Problem.ofInvalidField(
                                "identities",
                                "must be a list of at most " + MAX_IDENTITY_COUNT + " objects with till and sequence"))
                .identities();
        return awaitCurrentState()
                .thenApply(state -> HttpResponse.ofJson(
                        200,
                        new Identities(identities.stream()
                                .filter(identity -> state.getLog().findOutcome(identity) != null)
                                .toList())));
    }

    private CompletableFuture<HttpResponse> readLog(HttpRequest request, LogQuery query) {
        return openLog(request.getPathParameter("name"))
                .thenCompose(
                        log -> context.loop().runInBackground(() -> HttpResponse.ofJson(200, query.readBody(log))));
    }

    private CompletableFuture<? extends SalvageSource> openLog(String name) {
        if (name.equals(CURRENT_LOG)) {
            return openCurrentLog();
        }
        if (preservedLogs.listSalvagedLogs().stream().anyMatch(log -> log.name().equals(name))) {
            return preservedLogs.openDirectory(name);
        }
        return preservedLogs.openLog(preservedLogs.listLogs().stream()
                .filter(log -> log.name().equals(name))
                .findAny()
                .orElseThrow(() -> new Problem(404, "not_found", "this node has no log " + name)));
    }

    private CompletableFuture<SurvivingLog> openCurrentLog() {
        return awaitCurrentState()
                .thenApply(state -> new SurvivingLog(context.id().group(), state));
    }

    private CompletableFuture<HttpResponse> getSummary(HttpRequest request) {
        List<Long> stampPositions = parseStampPositions(request);
        return openCurrentLog()
                .thenCompose(log -> context.loop().runInBackground(() -> log.readStamps(stampPositions)))
                .thenApply(stamps -> HttpResponse.ofJson(200, LogSummary.of(getState(), stamps)));
    }

    private CompletableFuture<HttpResponse> listUnmergedOperations(HttpRequest request) {
        long afterPosition = request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0);
        return Futures.awaitAll(preservedLogs.listLogs().stream()
                        .filter(log -> log.cause() != PreservedLogs.Cause.TRUNCATION && !log.isPending())
                        .map(log -> preservedLogs.openDirectory(log.name())))
                .thenCombine(
                        awaitCurrentState(),
                        (preserved, state) ->
                                new UnmergedOperations(context.id().group(), state, preserved))
                .thenCompose(list -> context.loop().runInBackground(() -> list.readPage(afterPosition)))
                .thenApply(page -> new HttpResponse(
                        200, HttpResponse.JSON, page.encodeJson(getState().getLog()), Map.of()));
    }

    /** A lagging follower would answer with a part of the log, which would then count as all of it. */
    private CompletableFuture<StoreState> awaitCurrentState() {
        return replica.awaitReadBarrier().thenApply(_ -> getState());
    }

    private StoreState getState() {
        if (!stateMachine.hasState()) {
            throw new UnavailableException("this node is restoring its state");
        }
        return stateMachine.getState();
    }

    private static List<RequestKey> parseRequestKeys(byte[] body) {
        Problem problem = Problem.ofInvalidField(
                "requests", "must be a list of objects with identity, fingerprint and wall_time_ms");
        return parseBody(
                        body,
                        RequestKeys.class,
                        keys -> keys.requests() != null
                                && keys.requests().stream().allMatch(key -> key != null && key.identity() != null),
                        problem)
                .requests();
    }

    private static <T> T parseBody(byte[] body, Class<T> type, Predicate<T> validator, Problem problem) {
        try {
            return Optional.ofNullable(Json.MAPPER.readValue(body, type))
                    .filter(validator)
                    .orElseThrow(() -> problem);
        } catch (JacksonException _) {
            throw problem;
        }
    }

    private static List<Long> parseStampPositions(HttpRequest request) {
        return Stream.ofNullable(request.getQueryParameter("stamp_positions"))
                .flatMap(text -> Stream.of(text.split(",", -1)))
                .map(text -> HttpRequest.parseInteger("stamp_positions", text, 0, Long.MAX_VALUE))
                .toList();
    }
}
