package com.valmere.escrow.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to a store's nodes in turn until one gives a final response. A silent node is not
 * abandoned: the request also goes to the next one, and the first final response wins. Thread-safe.
 */
final class StoreNodes {
    /** Both delays grow with the time that a request has taken, so that a long outage draws few attempts. */
    private static final long MIN_SILENCE_NS = Duration.ofMillis(150).toNanos();

    private static final long MIN_BACKOFF_NS = Duration.ofMillis(5).toNanos();
    private static final long MAX_DELAY_NS = Duration.ofSeconds(2).toNanos();

    private final HttpClient httpClient;
    private final List<URI> nodes;
    private final String token;
    private final Duration timeout;
    private final PreferredNode preferredNode;

    /**
     * @param response null if there was no final response in time
     * @param lastFailure why an attempt had no final response, and so may have been applied; null if there was only one
     */
    record Exchange(
            @Nullable HttpResponse<byte[]> response,
            @Nullable String lastFailure) {}

    private record Attempt(
            int number, int nodeIndex, @Nullable HttpResponse<byte[]> response, String description) {
        boolean wasForwarded() {
            return response != null
                    && response.headers().firstValue("Forwarded-To").isPresent();
        }

        boolean isFinal() {
            return response != null
                    && response.statusCode() != 408
                    && response.statusCode() != 429
                    && response.statusCode() < 500;
        }
    }

    StoreNodes(HttpClient httpClient, List<URI> nodes, String token, Duration timeout) {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("nodes must have the URL of at least one node");
        }
        this.httpClient = httpClient;
        this.nodes = List.copyOf(nodes);
        this.token = token;
        this.timeout = timeout;
        this.preferredNode = new PreferredNode(nodes.size());
    }

    /** Sends a POST of {@code body}, or a GET if it is null. An interrupt ends the wait, and stays set. */
    Exchange sendRequest(String path, byte @Nullable [] body) {
        BlockingQueue<Attempt> completedAttempts = new LinkedBlockingQueue<>();
        List<CompletableFuture<?>> attempts = new ArrayList<>();
        int firstIndex = preferredNode.getIndex();
        String lastFailure = null;
        long startNs = System.nanoTime();
        long nextAttemptNs = 0;
        try {
            for (long elapsedNs = 0; elapsedNs < timeout.toNanos(); elapsedNs = System.nanoTime() - startNs) {
                if (elapsedNs >= nextAttemptNs) {
                    int number = attempts.size();
                    attempts.add(
                            startAttempt(number, (firstIndex + number) % nodes.size(), path, body, completedAttempts));
                    nextAttemptNs = elapsedNs + clampDelay(elapsedNs / 2, MIN_SILENCE_NS);
                }
                Attempt attempt = completedAttempts.poll(
                        Math.min(nextAttemptNs, timeout.toNanos()) - elapsedNs, TimeUnit.NANOSECONDS);
                if (attempt == null) {
                    lastFailure = lastFailure == null ? "no node answered in time" : lastFailure;
                } else if (attempt.isFinal()) {
                    preferredNode.recordResponse(firstIndex, attempt.nodeIndex(), attempt.wasForwarded());
                    return new Exchange(attempt.response(), lastFailure);
                } else {
                    lastFailure = attempt.description();
                    if (attempt.number() == attempts.size() - 1) {
                        long failedNs = System.nanoTime() - startNs;
                        nextAttemptNs = failedNs + clampDelay(failedNs / 10, MIN_BACKOFF_NS);
                    }
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            lastFailure = "the thread was interrupted";
        } finally {
            attempts.forEach(attempt -> attempt.cancel(true));
        }
        return new Exchange(null, lastFailure);
    }

    /** Sends one POST, and ignores its outcome. */
    void sendHint(String path, byte[] body) {
        httpClient.sendAsync(
                createRequest(preferredNode.getIndex(), path, body), HttpResponse.BodyHandlers.discarding());
    }

    private static long clampDelay(long delayNs, long minDelayNs) {
        return Math.min(Math.max(delayNs, minDelayNs), MAX_DELAY_NS);
    }

    private CompletableFuture<?> startAttempt(
            int number, int nodeIndex, String path, byte @Nullable [] body, BlockingQueue<Attempt> completedAttempts) {
        CompletableFuture<HttpResponse<byte[]>> pending =
                httpClient.sendAsync(createRequest(nodeIndex, path, body), HttpResponse.BodyHandlers.ofByteArray());
        pending.whenComplete((response, failure) -> {
            String description =
                    nodes.get(nodeIndex) + ": " + (response == null ? failure : "status " + response.statusCode());
            completedAttempts.add(new Attempt(number, nodeIndex, response, description));
        });
        return pending;
    }

    private HttpRequest createRequest(int nodeIndex, String path, byte @Nullable [] body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        nodes.get(nodeIndex).resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(timeout)
                .header("Authorization", "Bearer " + token);
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofByteArray(body));
        }
        return request.build();
    }
}
