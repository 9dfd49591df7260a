package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.runtime.Futures;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends with the JDK's HTTP client, which neither repeats a POST nor follows a redirect. Thread-safe. */
public final class JdkHttpSender implements HttpSender {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private @Nullable HttpClient client;

    @Override
    public CompletableFuture<Result> post(URI url, String idempotencyKey, byte[] jsonBody) {
        HttpRequest request = HttpRequest.newBuilder(url)
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", idempotencyKey)
                .POST(HttpRequest.BodyPublishers.ofByteArray(jsonBody))
                .build();
        // Creating the client loads the trust store, which takes too long for the caller's event loop.
        return CompletableFuture.supplyAsync(this::getClient).thenCompose(readyClient -> send(readyClient, request));
    }

    private static CompletableFuture<Result> send(HttpClient client, HttpRequest request) {
        CompletableFuture<HttpResponse<Void>> exchange =
                client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        // A request's own timeout would not cover a response body that never ends.
        return exchange.<Result>thenApply(response -> new Answered(response.statusCode()))
                .orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    exchange.cancel(true);
                    return classifyFailure(failure);
                });
    }

    private static Result classifyFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        // The exception's message is left out, because it may quote a URL that holds a secret.
        String reason = cause.getClass().getSimpleName();
        boolean isConnectFailure = cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException;
        return isConnectFailure ? new NotSent(reason) : new Unanswered(reason);
    }

    private synchronized HttpClient getClient() {
        if (client == null) {
            client = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .connectTimeout(CONNECT_TIMEOUT)
                    .build();
        }
        return client;
    }
}
