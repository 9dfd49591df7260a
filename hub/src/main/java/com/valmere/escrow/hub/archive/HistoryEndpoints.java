package com.valmere.escrow.hub.archive;

import com.valmere.escrow.hub.wire.OperationQuery;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.http.HttpRequest;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The HTTP endpoints of a store's history. */
final class HistoryEndpoints {
    private final HistoryClient client;

    HistoryEndpoints(HistoryClient client) {
        this.client = client;
    }

    void registerRoutes(Routes routes) {
        routes.add("GET", "/v1/stores/{store}/operations", Routes.Access.READ, this::listOperations);
        routes.add("GET", "/v1/stores/{store}/operations/{till}/{sequence}", Routes.Access.READ, this::getOperation);
    }

    private CompletableFuture<HttpResponse> listOperations(HttpRequest request) {
        return readOperations(createQuery(request)
                .setAfterPosition(parseNumber("after", request.getQueryParameter("after"), 0, 0, Long.MAX_VALUE))
                .setLimit((int) parseNumber("limit", request.getQueryParameter("limit"), 100, 1, 10_000)));
    }

    private CompletableFuture<HttpResponse> getOperation(HttpRequest request) {
        return readOperations(createQuery(request)
                .setTill(request.getPathParameter("till"))
                .setSequence(parseNumber("sequence", request.getPathParameter("sequence"), 0, 0, Long.MAX_VALUE)));
    }

    private static OperationQuery.Builder createQuery(HttpRequest request) {
        return OperationQuery.newBuilder()
                .setStore((int) parseNumber("store", request.getPathParameter("store"), 0, 1, Limits.MAX_STORE_COUNT))
                .setAllowsStale("stale".equals(request.getQueryParameter("consistency")));
    }

    private CompletableFuture<HttpResponse> readOperations(OperationQuery.Builder query) {
        return client.readOperations(query.build()).thenApply(HistoryEndpoints::createHttpResponse);
    }

    private static long parseNumber(String name, @Nullable String text, long defaultValue, long min, long max) {
        try {
            long value = text == null ? defaultValue : Long.parseLong(text);
            if (value >= min && value <= max) {
                return value;
            }
        } catch (NumberFormatException e) {
            throw Problem.ofInvalidField(name, "must be an integer, got: " + text);
        }
        throw Problem.ofInvalidField(name, "must be between " + min + " and " + max + ", got: " + text);
    }

    private static HttpResponse createHttpResponse(RenderedResponse rendered) {
        String contentType = rendered.getStatus() == 200 ? HttpResponse.JSON : HttpResponse.PROBLEM_JSON;
        return new HttpResponse(
                rendered.getStatus(), contentType, rendered.getJson().toByteArray(), Map.of());
    }
}
