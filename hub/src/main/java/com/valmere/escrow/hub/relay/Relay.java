package com.valmere.escrow.hub.relay;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.RelayRequest;
import com.valmere.escrow.protocol.wire.RelayResponse;
import com.valmere.escrow.protocol.wire.RelayResponse.LinkState;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Takes a write to its store through one of the store's three gateways, and returns the store's response. It records nothing:
 * the store deduplicates by the write's identity, so repeating it is safe. Confined to the gateway's loop.
 */
final class Relay {
    /** No attempt starts later than this. It covers the election of a store's leader. */
    private static final long RETRY_PERIOD_MS = 2_500;

    private static final long RETRY_DELAY_MS = 50;
    private static final long PROBE_TIMEOUT_MS = 1_000;
    private static final long GATEWAY_TIMEOUT_MS = StoreLinks.STORE_TIMEOUT_MS + 500;

    /** Bounds how long requests go to a gateway that has failed silently. */
    private static final long ROUTE_LIFETIME_MS = 500;

    private static final List<String> RELAYED_HEADERS = List.of("Idempotent-Replayed", "Borrow-Wait-Ms", "Retry-After");

    private record Route(NodeId gateway, LinkState state) {}

    private record CachedRoute(CompletableFuture<Route> route, long expiresAtMs) {}

    private final NodeContext context;
    private final Rpc<RelayRequest, RelayResponse> rpc;
    private final Int2ObjectOpenHashMap<CachedRoute> routeByStore = new Int2ObjectOpenHashMap<>();

    Relay(NodeContext context, StoreLinks links) {
        this.context = context;
        this.rpc = new Rpc<>(context, Channel.GATEWAY_RELAY, RelayRequest.parser(), RelayResponse.parser());
        rpc.serve((_, request) -> links.serveRequest(request));
    }

    /** Completes with an empty value if the store is unreachable, and nothing was sent to it. */
    CompletableFuture<Optional<HttpResponse>> relayWrite(RelayRequest request) {
        return new Call(request).startAttempt();
    }

    private CompletableFuture<Route> findRoute(int store) {
        long nowMs = context.loop().getMonotonicTimeMs();
        CachedRoute cached = routeByStore.get(store);
        if (cached == null || (cached.route().isDone() && nowMs >= cached.expiresAtMs())) {
            cached = new CachedRoute(probeGateways(store), nowMs + ROUTE_LIFETIME_MS);
            routeByStore.put(store, cached);
        }
        return cached.route();
    }

    private void discardRoute(int store) {
        routeByStore.computeIfPresent(store, (_, cached) -> cached.route().isDone() ? null : cached);
    }

    /** Returns the first gateway that has a link, or else the one whose state says the most. A probe has no effect at the store. */
    private CompletableFuture<Route> probeGateways(int store) {
        RelayRequest probe =
                RelayRequest.newBuilder().setStore(store).setIsProbe(true).build();
        CompletableFuture<Route> result = new CompletableFuture<>();
        List<Route> answers = new ArrayList<>();
        for (NodeId gateway :
                NodeId.ofHub(1, Keys.getHomeShard(store, context.shardCount())).getGroupMembers()) {
            rpc.call(gateway, probe, PROBE_TIMEOUT_MS).whenComplete((response, failure) -> {
                // The store leaves a gateway that is down, so that counts like a closed connection.
                answers.add(
                        new Route(gateway, failure == null ? response.getLinkState() : LinkState.LINK_STATE_CLOSED));
                if (answers.getLast().state() == LinkState.LINK_STATE_CONNECTED) {
                    result.complete(answers.getLast());
                } else if (answers.size() == NodeId.REPLICA_COUNT) {
                    result.complete(Collections.max(answers, Comparator.comparing(Route::state)));
                }
            });
        }
        return result;
    }

    private static HttpResponse decodeResponse(RelayResponse response) {
        Map<String, String> headers = new HashMap<>(response.getHeadersMap());
        headers.keySet().retainAll(RELAYED_HEADERS);
        String contentType = response.getStatus() < 400 ? HttpResponse.JSON : HttpResponse.PROBLEM_JSON;
        return new HttpResponse(response.getStatus(), contentType, response.getBody()::toByteArray, headers);
    }

    private final class Call {
        private final RelayRequest request;
        private final long deadlineMs = context.loop().getMonotonicTimeMs() + RETRY_PERIOD_MS;
        private boolean mayHaveArrived;

        Call(RelayRequest request) {
            this.request = request;
        }

        CompletableFuture<Optional<HttpResponse>> startAttempt() {
            return findRoute(request.getStore())
                    .thenCompose(route -> route.state() == LinkState.LINK_STATE_CONNECTED
                            ? sendRequest(route.gateway())
                            : handleFailure(route.state()));
        }

        private CompletableFuture<Optional<HttpResponse>> sendRequest(NodeId gateway) {
            return rpc.call(gateway, request, GATEWAY_TIMEOUT_MS)
                    .handle((response, failure) -> {
                        if (failure == null && response.getLinkState() == LinkState.LINK_STATE_CONNECTED) {
                            return CompletableFuture.completedFuture(Optional.of(decodeResponse(response)));
                        }
                        mayHaveArrived |= failure != null;
                        // Another gateway may have a link.
                        boolean isOverloaded =
                                failure == null && response.getLinkState() == LinkState.LINK_STATE_OVERLOADED;
                        return handleFailure(isOverloaded ? response.getLinkState() : LinkState.LINK_STATE_CLOSED);
                    })
                    .thenCompose(result -> result);
        }

        private CompletableFuture<Optional<HttpResponse>> handleFailure(LinkState state) {
            discardRoute(request.getStore());
            if (state == LinkState.LINK_STATE_CLOSED && context.loop().getMonotonicTimeMs() < deadlineMs) {
                return Futures.createTimer(context.loop(), RETRY_DELAY_MS).thenCompose(_ -> startAttempt());
            }
            return CompletableFuture.completedFuture(findProblem(state).map(Problem::toResponse));
        }

        private Optional<Problem> findProblem(LinkState state) {
            String store = "store " + request.getStore();
            if (mayHaveArrived) {
                return Optional.of(new Problem(
                        503,
                        "outcome_unknown",
                        store + " may have applied the request, but did not answer; send the same request again"));
            }
            return switch (state) {
                case LINK_STATE_OVERLOADED ->
                    Optional.of(Problem.ofOverload("too many relayed requests to " + store + " are in progress"));
                case LINK_STATE_UNSUPPORTED ->
                    Optional.of(new Problem(
                            422,
                            "upgrade_incomplete",
                            "the relay needs format version 4; upgrade all three nodes of " + store));
                default -> Optional.empty();
            };
        }
    }
}
