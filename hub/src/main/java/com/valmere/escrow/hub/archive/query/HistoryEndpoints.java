package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.http.QueryParameters;
import com.valmere.escrow.hub.wire.OperationQuery;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;

/** The HTTP endpoints of a store's history. */
public final class HistoryEndpoints {
    private final HistoryClient client;

    public HistoryEndpoints(HistoryClient client) {
        this.client = client;
    }

    public void registerRoutes(Routes routes) {
        routes.add(
                "GET", "/v1/stores/{store}/operations", Routes.Access.READ, QueryParameters.PAGE, this::listOperations);
        routes.add(
                "GET",
                "/v1/stores/{store}/operations/{till}/{sequence}",
                Routes.Access.READ,
                QueryParameters.READ,
                request -> readOperations(createIdentityQuery(request)));
        routes.add(
                "GET",
                "/v1/stores/{store}/operations/{till}/{sequence}/void",
                Routes.Access.READ,
                QueryParameters.READ,
                request -> readOperations(createIdentityQuery(request).setSelectsVoid(true)));
    }

    private CompletableFuture<HttpResponse> listOperations(HttpRequest request) {
        return readOperations(createQuery(request)
                .setAfterPosition(request.getIntegerParameter("after", 0, Long.MAX_VALUE, 0))
                .setLimit(QueryParameters.getLimit(request)));
    }

    private static OperationQuery.Builder createIdentityQuery(HttpRequest request) {
        return createQuery(request)
                .setTill(request.getPathParameter("till"))
                .setSequence(
                        HttpRequest.parseInteger("sequence", request.getPathParameter("sequence"), 0, Long.MAX_VALUE));
    }

    private static OperationQuery.Builder createQuery(HttpRequest request) {
        return OperationQuery.newBuilder()
                .setStore(QueryParameters.getStore(request))
                .setAllowsStale(QueryParameters.allowsStale(request));
    }

    private CompletableFuture<HttpResponse> readOperations(OperationQuery.Builder query) {
        return client.readOperations(query.build()).thenApply(RenderedResponses::toHttp);
    }
}
