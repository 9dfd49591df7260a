package com.valmere.escrow.node;

import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.runtime.http.Routes;
import com.valmere.escrow.runtime.http.Routes.Access;
import com.valmere.escrow.transport.PrometheusMetrics;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The endpoints that every node serves. */
final class SystemEndpoints {
    /** Loaded at the first request, and shared by all, because a client without a token may leave many unread. */
    private static final class OpenApiFile {
        static final HttpResponse RESPONSE = createResponse("application/yaml", readOpenApiFile());
    }

    private SystemEndpoints() {}

    static void register(Routes routes, BooleanSupplier isReady, PrometheusMetrics metrics) {
        addGet(routes, "/healthz", Access.PUBLIC, () -> HttpResponse.ofJson(200, Map.of("status", "ok")));
        addGet(
                routes,
                "/readyz",
                Access.PUBLIC,
                () -> isReady.getAsBoolean()
                        ? HttpResponse.ofJson(200, Map.of("status", "ready"))
                        : new Problem(
                                        503,
                                        "not_ready",
                                        "the node is catching up, has no quorum, makes no progress or is shutting down")
                                .toResponse());
        addGet(routes, "/openapi.yaml", Access.PUBLIC, () -> OpenApiFile.RESPONSE);
        addGet(
                routes,
                "/metrics",
                Access.ANY_TOKEN,
                () -> createResponse(PrometheusMetrics.CONTENT_TYPE, metrics.scrape()));
    }

    private static void addGet(Routes routes, String path, Access access, Supplier<HttpResponse> response) {
        routes.add("GET", path, access, _ -> CompletableFuture.completedFuture(response.get()));
    }

    private static HttpResponse createResponse(String contentType, byte[] body) {
        return new HttpResponse(200, contentType, body, Map.of());
    }

    private static byte[] readOpenApiFile() {
        try (InputStream input = SystemEndpoints.class.getResourceAsStream("/openapi.yaml")) {
            return Objects.requireNonNull(input, "the class path lacks openapi.yaml")
                    .readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
