package com.valmere.escrow.client;

import com.valmere.escrow.client.failover.Attempt;
import com.valmere.escrow.client.failover.Failover;
import com.valmere.escrow.client.failover.IdempotentRequest;
import com.valmere.escrow.client.failover.RetryPolicy;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to a store's nodes in turn until one gives a final response. A silent node is not
 * abandoned: the request also goes to the next one, and the first final response wins. Thread-safe.
 */
final class StoreNodes {
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);
    private static final RetryPolicy.Delay BACKOFF = new RetryPolicy.Delay(10, Duration.ofMillis(5), MAX_DELAY);
    private static final RetryPolicy.Delay HEDGE_DELAY = new RetryPolicy.Delay(2, Duration.ofMillis(150), MAX_DELAY);

    private final HttpClient httpClient;
    private final List<URI> nodes;
    private final String token;
    private final RetryPolicy policy;
    private final @Nullable String acceptedCoding;
    private final PreferredNode preferredNode;
    private final @Nullable String actorHeader;

    /**
     * @param response null if there was no final response in time
     * @param lastFailure why an attempt had no final response, and so may have been applied; null if there was no such attempt
     */
    record Exchange(
            @Nullable HttpResponse<byte[]> response,
            @Nullable String lastFailure) {
        /** Throws {@link StoreException} unless the status is 200. */
        <T> T parseBody(Class<T> type) {
            return TillClient.MAPPER.readValue(requireSuccess().body(), type);
        }

        /** Throws {@link StoreException} unless the status is 200. */
        HttpResponse<byte[]> requireSuccess() {
            if (response == null) {
                throw new StoreException(StoreException.UNAVAILABLE, String.valueOf(lastFailure));
            }
            if (response.statusCode() != 200) {
                throw TillClient.createException(response);
            }
            return response;
        }
    }

    StoreNodes(HttpClient httpClient, List<URI> nodes, String token, Duration timeout) {
        this(httpClient, nodes, token, new RetryPolicy(BACKOFF, HEDGE_DELAY, timeout), null);
    }

    /** @param acceptedCoding the value of {@code Accept-Encoding}, if any; the caller decodes the bodies */
    StoreNodes(
            HttpClient httpClient, List<URI> nodes, String token, RetryPolicy policy, @Nullable String acceptedCoding) {
        if (nodes.isEmpty()) {
            throw new IllegalArgumentException("nodes must have the URL of at least one node");
        }
        this.httpClient = httpClient;
        this.nodes = List.copyOf(nodes);
        this.token = token;
        this.policy = policy;
        this.acceptedCoding = acceptedCoding;
        this.preferredNode = new PreferredNode(nodes.size());
        this.actorHeader = null;
    }

    private StoreNodes(StoreNodes original, String actorHeader) {
        this.httpClient = original.httpClient;
        this.nodes = original.nodes;
        this.token = original.token;
        this.policy = original.policy;
        this.acceptedCoding = original.acceptedCoding;
        this.preferredNode = original.preferredNode;
        this.actorHeader = actorHeader;
    }

    /** Returns a copy whose requests name {@code actor} in {@code On-Behalf-Of}. */
    StoreNodes withActor(String actor) {
        return new StoreNodes(
                this,
                "UTF-8''" + URLEncoder.encode(actor, StandardCharsets.UTF_8).replace("+", "%20"));
    }

    /**
     * Sends a POST of {@code body}, or a GET if it is null. An interrupt ends the wait, and stays set.
     *
     * @param rejectionStatuses the statuses that can result from one node's configuration, and so are final only from all nodes
     */
    Exchange sendRequest(String path, byte @Nullable [] body, Set<Integer> rejectionStatuses) {
        return sendRequest(path, body, response -> rejectionStatuses.contains(response.statusCode()));
    }

    /** @param isRejection accepts the responses that have changed nothing, and are final only from all nodes */
    Exchange sendRequest(String path, byte @Nullable [] body, Predicate<HttpResponse<byte[]>> isRejection) {
        StoreRequest request = new StoreRequest(path, body, isRejection);
        try {
            Failover.runRequest(policy, nodes.size(), request.firstIndex, request);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Exchange(null, "the thread was interrupted");
        } finally {
            request.attempts.forEach(attempt -> attempt.cancel(true));
        }
        boolean areAllAttemptsAnswered =
                request.finalResponse != null && request.attempts.size() == request.answeredAttemptCount;
        return new Exchange(request.finalResponse, areAllAttemptsAnswered ? null : request.lastFailure);
    }

    /** Sends a GET, and parses its body. Throws {@link StoreException} for any status but 200. */
    <T> T readJson(String path, Set<Integer> rejectionStatuses, Class<T> type) {
        return sendRequest(path, null, rejectionStatuses).parseBody(type);
    }

    /** Sends one POST, and ignores its outcome. */
    void sendHint(String path, byte[] body) {
        httpClient.sendAsync(
                createRequest(preferredNode.getIndex(), path, body), HttpResponse.BodyHandlers.discarding());
    }

    private static boolean isRetryable(int status) {
        return status == 408 || status == 429 || status >= 500;
    }

    private HttpRequest createRequest(int nodeIndex, String path, byte @Nullable [] body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        nodes.get(nodeIndex).resolve(path))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(policy.timeout())
                .header("Authorization", "Bearer " + token);
        if (acceptedCoding != null) {
            request.header("Accept-Encoding", acceptedCoding);
        }
        if (actorHeader != null) {
            request.header("On-Behalf-Of", actorHeader);
        }
        if (body != null) {
            request.header("Content-Type", "application/json").POST(HttpRequest.BodyPublishers.ofByteArray(body));
        }
        return request.build();
    }

    private final class StoreRequest implements IdempotentRequest<HttpResponse<byte[]>> {
        private final String path;
        private final byte @Nullable [] body;
        private final int firstIndex = preferredNode.getIndex();
        private final List<CompletableFuture<?>> attempts = new ArrayList<>();
        private final Predicate<HttpResponse<byte[]>> isRejection;
        private final Map<Integer, HttpResponse<byte[]>> rejectionByNodeIndex = new HashMap<>();
        private int answeredAttemptCount;
        private int completedAttemptCount;
        private @Nullable HttpResponse<byte[]> finalResponse;
        private String lastFailure = "no node answered in time";

        StoreRequest(String path, byte @Nullable [] body, Predicate<HttpResponse<byte[]>> isRejection) {
            this.isRejection = isRejection;
            this.path = path;
            this.body = body;
        }

        @Override
        public CompletableFuture<HttpResponse<byte[]>> sendAttempt(int nodeIndex) {
            HttpResponse<byte[]> rejection = rejectionByNodeIndex.get(nodeIndex);
            CompletableFuture<HttpResponse<byte[]>> attempt = rejection != null
                    ? CompletableFuture.completedFuture(rejection)
                    : httpClient.sendAsync(
                            createRequest(nodeIndex, path, body), HttpResponse.BodyHandlers.ofByteArray());
            attempts.add(attempt);
            return attempt;
        }

        @Override
        public Decision handleAttempt(Attempt<HttpResponse<byte[]>> attempt) {
            HttpResponse<byte[]> response = attempt.response();
            completedAttemptCount++;
            if (response == null || (isRetryable(response.statusCode()) && !isRejection.test(response))) {
                lastFailure = nodes.get(attempt.nodeIndex()) + ": "
                        + (response == null ? attempt.failure() : "status " + response.statusCode());
                return Decision.RETRY;
            }
            answeredAttemptCount++;
            if (isRejection.test(response)) {
                rejectionByNodeIndex.put(attempt.nodeIndex(), response);
                lastFailure = nodes.get(attempt.nodeIndex()) + ": status " + response.statusCode();
                if (rejectionByNodeIndex.size() < nodes.size() || completedAttemptCount < attempts.size()) {
                    return Decision.RETRY;
                }
            }
            boolean wasForwarded = response.headers().firstValue("Forwarded-To").isPresent();
            preferredNode.recordResponse(firstIndex, attempt.nodeIndex(), wasForwarded);
            finalResponse = response;
            return Decision.FINISH;
        }
    }
}
