package com.valmere.escrow.hub.relay;

import com.google.protobuf.ByteString;
import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.protocol.wire.RelayRequest;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Serves {@code POST /v1/stores/{store}/sales} and {@code /voids} on the gateway's loop, which owns the stores' connections. */
public final class RelayService {
    /** That of the store API. */
    private static final int MAX_BODY_SIZE_BYTES = 1 << 20;

    private final NodeContext context;
    private final IntFunction<CompletableFuture<Boolean>> storeLookup;
    private @Nullable Relay relay;

    /** {@code ledger} belongs to {@code ledgerLoop}. */
    public RelayService(NodeContext context, EventLoop ledgerLoop, LedgerClient ledger) {
        this.context = context;
        this.storeLookup = store -> Futures.callOnLoop(
                ledgerLoop, context.loop(), () -> hasStore(ledger, context.id().group(), store));
    }

    /** Must be the first task on the gateway's loop. Returns the listener for each report's sender and format version. */
    public ObjIntConsumer<NodeId> start() {
        StoreLinks links = new StoreLinks(context);
        relay = new Relay(context, links);
        return links::recordReport;
    }

    public void registerRoutes(Routes routes) {
        routes.add("POST", "/v1/stores/{store}/sales", Routes.Access.ORDERS, new WriteHandler(false));
        routes.add("POST", "/v1/stores/{store}/voids", Routes.Access.ORDERS, new WriteHandler(true));
    }

    private static CompletableFuture<Boolean> hasStore(LedgerClient ledger, int shard, int store) {
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setAfter(store - 1).setLimit(1))
                .build();
        return ledger.query(shard, query, false)
                .thenApply(
                        result -> result.getSessionsList().stream().anyMatch(session -> session.getStore() == store));
    }

    /** Only a current read of the ledger can show that the store does not exist. */
    private CompletableFuture<HttpResponse> describeUnreachable(int store) {
        return storeLookup
                .apply(store)
                .handle((exists, failure) -> failure == null && !exists
                        ? new Problem(404, "unknown_store", "the ledger has no store " + store).toResponse()
                        : new Problem(
                                        503,
                                        "store_unreachable",
                                        "store " + store + " has no link to a hub, so this attempt sent nothing")
                                .toResponse());
    }

    private final class WriteHandler implements Routes.Handler {
        private final boolean isVoid;

        WriteHandler(boolean isVoid) {
            this.isVoid = isVoid;
        }

        @Override
        public Executor getExecutor() {
            return context.loop();
        }

        @Override
        public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
            int store = QueryParameters.getStore(request);
            if (request.getBody().length > MAX_BODY_SIZE_BYTES) {
                throw new Problem(413, "body_too_large", "the body exceeds " + MAX_BODY_SIZE_BYTES + " bytes")
                        .addMember("limit", MAX_BODY_SIZE_BYTES);
            }
            RelayRequest relayed = RelayRequest.newBuilder()
                    .setStore(store)
                    .setIsVoid(isVoid)
                    .setMaxPoints(request.getCaller().maxPoints())
                    .setHasStockScope(request.getCaller().hasAccess(Routes.Access.STOCK))
                    .setBody(ByteString.copyFrom(request.getBody()))
                    .build();
            return Objects.requireNonNull(relay)
                    .relayWrite(relayed)
                    .thenCompose(response -> response.map(CompletableFuture::completedFuture)
                            .orElseGet(() -> describeUnreachable(store)));
        }
    }
}
