package com.valmere.escrow.client;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** One HTTP exchange, with whether the request's body was sent, and how much of a 200's body has arrived. Thread-safe. */
final class HttpAttempt {
    /** The times are those of {@link System#nanoTime}. */
    record Download(long startNs, long lastReceiptNs, int sizeBytes) {}

    private enum BodyState {
        UNSENT,
        SENT,
        CANCELLED
    }

    private final AtomicReference<BodyState> bodyState = new AtomicReference<>(BodyState.UNSENT);
    private final CompletableFuture<HttpResponse<byte[]>> response;
    private volatile @Nullable Download download;

    /** Sends a POST of {@code body}, or a GET if it is null. */
    HttpAttempt(HttpClient httpClient, HttpRequest.Builder request, byte @Nullable [] body) {
        if (body != null) {
            request.header("Content-Type", "application/json").POST(createPublisher(body));
        }
        response = httpClient.sendAsync(
                request.build(), info -> info.statusCode() == 200 ? startDownload() : BodySubscribers.ofByteArray());
    }

    CompletableFuture<HttpResponse<byte[]>> getResponse() {
        return response;
    }

    /** Returns null unless the body of a response with status 200 is incomplete. */
    @Nullable
    Download findDownload() {
        return response.isDone() ? null : download;
    }

    /** No node can apply a request without its body. After {@link #cancel}, the result is final. */
    boolean mayHaveSentBody() {
        return bodyState.get() == BodyState.SENT;
    }

    void cancel() {
        bodyState.compareAndSet(BodyState.UNSENT, BodyState.CANCELLED);
        response.cancel(true);
    }

    /** The HTTP client subscribes once it has a connection, which can be after the cancellation. */
    private BodyPublisher createPublisher(byte[] body) {
        return BodyPublishers.fromPublisher(
                subscriber -> {
                    bodyState.compareAndSet(BodyState.UNSENT, BodyState.SENT);
                    if (mayHaveSentBody()) {
                        BodyPublishers.ofByteArray(body).subscribe(subscriber);
                    }
                },
                body.length);
    }

    private BodySubscriber<byte[]> startDownload() {
        long startNs = System.nanoTime();
        download = new Download(startNs, startNs, 0);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        return BodySubscribers.mapping(
                BodySubscribers.ofByteArrayConsumer(chunk -> chunk.ifPresent(bytes -> {
                    content.writeBytes(bytes);
                    download = new Download(startNs, System.nanoTime(), content.size());
                })),
                end -> content.toByteArray());
    }
}
