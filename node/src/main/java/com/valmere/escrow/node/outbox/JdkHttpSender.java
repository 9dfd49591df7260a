package com.valmere.escrow.node.outbox;

import com.valmere.escrow.hub.outbox.HttpSender;
import com.valmere.escrow.hub.outbox.Receiver;
import com.valmere.escrow.runtime.Futures;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends with the JDK's HTTP client, which neither repeats a POST nor follows a redirect. Thread-safe. */
public final class JdkHttpSender implements HttpSender {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private final HttpClient.Builder clientBuilder;
    private @Nullable HttpClient client;

    /** Trusts the JVM's default certificate authorities. */
    public JdkHttpSender() {
        this(HttpClient.newBuilder());
    }

    JdkHttpSender(HttpClient.Builder clientBuilder) {
        this.clientBuilder = clientBuilder.version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
    }

    @Override
    public CompletableFuture<Result> post(Receiver receiver, String idempotencyKey, byte[] jsonBody) {
        HttpRequest.Builder request = HttpRequest.newBuilder(receiver.url())
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", idempotencyKey);
        // Reading the credential and loading the trust store would block the caller's event loop.
        return CompletableFuture.supplyAsync(() -> sendWithCredential(request, receiver.credentialFile(), jsonBody))
                .thenCompose(Function.identity());
    }

    /** Reads the file for each request, so that a new credential needs no restart. */
    private CompletableFuture<Result> sendWithCredential(
            HttpRequest.Builder request, @Nullable String credentialFile, byte[] body) {
        try {
            if (credentialFile != null) {
                CredentialFile.addHeader(Path.of(credentialFile), request);
            }
        } catch (IOException e) {
            return CompletableFuture.completedFuture(new NotSent("cannot use the credential file: " + e));
        }
        return sendRequest(request, body);
    }

    private CompletableFuture<Result> sendRequest(HttpRequest.Builder request, byte[] body) {
        // Decides the race between the HTTP client reading the body and a failure. If the failure wins, the body is
        // never sent.
        AtomicBoolean isBodyClaimed = new AtomicBoolean();
        CompletableFuture<Result> result = new CompletableFuture<>();
        CompletableFuture<?> exchange = getClient()
                .sendAsync(request.POST(createPublisher(body, isBodyClaimed)).build(), response -> {
                    // The status is the outcome, even if the response body is truncated.
                    result.complete(parseAnswer(response));
                    return BodySubscribers.discarding();
                });
        // A request's own timeout would not cover a response body that never ends.
        exchange.copy().orTimeout(TIMEOUT_MS, TimeUnit.MILLISECONDS).whenComplete((_, failure) -> {
            if (failure != null) {
                result.complete(classifyFailure(failure, isBodyClaimed.getAndSet(true)));
                exchange.cancel(true);
            }
        });
        return result;
    }

    private static BodyPublisher createPublisher(byte[] body, AtomicBoolean isBodyClaimed) {
        return BodyPublishers.fromPublisher(
                subscriber -> {
                    if (!isBodyClaimed.getAndSet(true)) {
                        BodyPublishers.ofByteArray(body).subscribe(subscriber);
                    }
                },
                body.length);
    }

    private static Result classifyFailure(Throwable failure, boolean isBodySent) {
        Throwable cause = Futures.unwrapFailure(failure);
        // The client may take the body although the handshake has failed, and may wrap that failure.
        for (Throwable nested = cause; nested != null; nested = nested.getCause()) {
            if (isHandshakeFailure(nested)) {
                return new NotSent("the TLS handshake failed: " + nested.getMessage());
            }
        }
        // The exception's message is left out, because it may quote a URL that holds a secret.
        String reason = cause.getClass().getSimpleName();
        return isBodySent ? new Unanswered(reason) : new NotSent(reason);
    }

    /** A first record that is not TLS has no exception type of its own. Other TLS errors can follow the request. */
    private static boolean isHandshakeFailure(Throwable failure) {
        return failure instanceof SSLHandshakeException
                || (failure instanceof SSLException && failure.toString().contains("Unrecognized SSL message"));
    }

    private static Answered parseAnswer(ResponseInfo response) {
        return new Answered(
                response.statusCode(),
                response.headers()
                        .firstValue("Retry-After")
                        .map(JdkHttpSender::parseRetryAfterMs)
                        .orElse(0L),
                response.headers().firstValue("WWW-Authenticate").isPresent());
    }

    /** {@code value} is a number of seconds or an HTTP date. Returns 0 if it is neither. */
    private static long parseRetryAfterMs(String value) {
        if (value.matches("\\d{1,18}")) {
            return TimeUnit.SECONDS.toMillis(Long.parseLong(value));
        }
        try {
            ZonedDateTime time = ZonedDateTime.parse(value, DateTimeFormatter.RFC_1123_DATE_TIME);
            return Math.max(0, time.toInstant().toEpochMilli() - System.currentTimeMillis());
        } catch (DateTimeParseException _) {
            return 0;
        }
    }

    private synchronized HttpClient getClient() {
        if (client == null) {
            client = clientBuilder.build();
        }
        return client;
    }
}
