package com.valmere.escrow.store.salvage;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.store.state.StoreState;
import com.valmere.escrow.store.state.StoreStateMachine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Serves one node's event logs to a salvage. All of them only read, so a till token suffices. */
public record SalvageEndpoints(
        NodeContext context, Replica<?> replica, StoreStateMachine stateMachine, PreservedLogs preservedLogs) {
    /** The name of the log that the store's group writes. */
    public static final String CURRENT_LOG = "current";

    /** What one node holds, with or without a quorum. */
    public record NodeLogs(long position, List<String> preservedLogs, boolean hasDamagedLog) {}

    public void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/logs", Routes.Access.TILL, _ -> listLogs());
        routes.add("GET", "/v1/logs/{name}", Routes.Access.TILL, List.of("after", "stamp_positions"), this::readPage);
        routes.add("GET", "/v1/log-summary", Routes.Access.TILL, List.of("stamp_positions"), this::getSummary);
        routes.add(
                "GET", "/v1/unmerged-operations", Routes.Access.TILL, List.of("after"), this::listUnmergedOperations);
    }

    private CompletableFuture<HttpResponse> listLogs() {
        return preservedLogs
                .listNames()
                .thenCombine(
                        context.loop().runInBackground(() -> context.disk().exists(RaftLog.QUARANTINE_DIRECTORY)),
                        (names, hasDamagedLog) -> HttpResponse.ofJson(
                                200, new NodeLogs(getState().getLog().getPosition(), names, hasDamagedLog)));
    }

    private CompletableFuture<HttpResponse> readPage(HttpRequest request) {
        String name = request.getPathParameter("name");
        long afterPosition = request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0);
        List<Long> stampPositions = parseStampPositions(request);
        return openLog(name)
                .thenCompose(log -> context.loop().runInBackground(() -> log.readPage(afterPosition, stampPositions)))
                .thenApply(page -> HttpResponse.ofJson(
                        200,
                        name.equals(CURRENT_LOG)
                                ? page
                                : new SurvivingLog.Page(preservedLogs.getLogId(name), page.page())));
    }

    private CompletableFuture<SurvivingLog> openLog(String name) {
        if (name.equals(CURRENT_LOG)) {
            return awaitCurrentState()
                    .thenApply(state -> new SurvivingLog(context.id().group(), state));
        }
        return preservedLogs.listNames().thenCompose(names -> {
            if (!names.contains(name)) {
                throw new Problem(404, "not_found", "this node has no log " + name);
            }
            return preservedLogs.openLog(name);
        });
    }

    private CompletableFuture<HttpResponse> getSummary(HttpRequest request) {
        List<Long> stampPositions = parseStampPositions(request);
        return openLog(CURRENT_LOG)
                .thenCompose(log -> context.loop().runInBackground(() -> log.readStamps(stampPositions)))
                .thenApply(stamps -> HttpResponse.ofJson(200, LogSummary.of(getState(), stamps)));
    }

    private CompletableFuture<HttpResponse> listUnmergedOperations(HttpRequest request) {
        long afterPosition = request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0);
        return preservedLogs
                .listNames()
                .thenCompose(names -> Futures.awaitAll(names.stream().map(preservedLogs::openLog)))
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

    private static List<Long> parseStampPositions(HttpRequest request) {
        return Stream.ofNullable(request.getQueryParameter("stamp_positions"))
                .flatMap(text -> Stream.of(text.split(",", -1)))
                .map(text -> HttpRequest.parseInteger("stamp_positions", text, 0, Long.MAX_VALUE))
                .toList();
    }
}
