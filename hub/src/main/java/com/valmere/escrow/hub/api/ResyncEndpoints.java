package com.valmere.escrow.hub.api;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.http.ResyncStatus;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.MissingRange;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.hub.wire.UpdateResync;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads and records the progress of a resync, which must outlast the command that runs it. */
record ResyncEndpoints(Shards shards) {
    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/resync", Access.READ, _ -> readStatus());
        routes.add("POST", "/v1/resync/catalog", Access.ADMIN, this::markCatalogRecovered);
        routes.add(
                "PUT",
                "/v1/stores/{store}/missing-range",
                Access.ADMIN,
                List.of("after", "last"),
                this::putMissingRange);
    }

    private CompletableFuture<HttpResponse> markCatalogRecovered(HttpRequest request) {
        return submitUpdate(request, UpdateResync.newBuilder().setIsCatalogRecovered(true));
    }

    private CompletableFuture<HttpResponse> putMissingRange(HttpRequest request) {
        MissingRange.Builder range = MissingRange.newBuilder()
                .setStore(QueryParameters.getStore(request))
                .setAfterPosition(request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0))
                .setLastPosition(request.getIntegerParameter("last", 0, Long.MAX_VALUE, 0));
        return submitUpdate(request, UpdateResync.newBuilder().setMissingRange(range));
    }

    private CompletableFuture<HttpResponse> submitUpdate(HttpRequest request, UpdateResync.Builder update) {
        QueryParameters.checkEmptyBody(request);
        return shards.submitAll(LedgerCommand.newBuilder().setUpdateResync(update))
                .thenCompose(_ -> readStatus());
    }

    private CompletableFuture<HttpResponse> readStatus() {
        return shards.queryAll(LedgerQuery.newBuilder().setGetResync(true), false)
                .thenApply(
                        results -> results.stream().map(QueryResult::getResync).toList())
                .thenApply(views -> HttpResponse.ofJson(200, ResyncStatus.of(views)));
    }
}
