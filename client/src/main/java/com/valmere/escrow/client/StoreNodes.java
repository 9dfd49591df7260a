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
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends an idempotent request to a store's nodes in turn until one gives a final response. A silent node is not
 * abandoned: the request also goes to the next one, and the first final response wins. While a response is arriving,
 * each other node is asked once, and only the download that is ahead continues, because all may share one link. Thread-safe.
 */
final class StoreNodes {
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);
    private static final RetryPolicy.Delay BACKOFF = new RetryPolicy.Delay(10, Duration.ofMillis(5), MAX_DELAY);
    private static final RetryPolicy.Delay HEDGE_DELAY = new RetryPolicy.Delay(2, Duration.ofMillis(150), MAX_DELAY);

    /** The time in which a download must overtake an earlier one. */
    private static final long DOWNLOAD_RACE_NS = Duration.ofMillis(500).toNanos();

    /** The silence after which a download no longer counts as arriving. */
    private static final long DOWNLOAD_STALL_NS = Duration.ofSeconds(2).toNanos();

    private final HttpClient httpClient;
    private final List<URI> nodes;
    private final String token;
    private final RetryPolicy policy;
    private final @Nullable String acceptedCoding;
    private final PreferredNode preferredNode;
    private final @Nullable String actorHeader;

    /**
     * @param response null if there was no final response in time
     * @param lastFailure why there was no final response, or why another attempt may have been applied; otherwise null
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
     * @param rejectionStatuses the statuses that can result from one node's configuration, and so are not final from one node
     */
    Exchange sendRequest(String path, byte @Nullable [] body, Set<Integer> rejectionStatuses) {
        return sendRequest(path, body, response -> rejectionStatuses.contains(response.statusCode()));
    }

    /**
     * @param isRejection accepts the responses that have changed nothing. They are final from a majority of the nodes if the others
     *     are unreachable, and from half of the nodes at the timeout.
     */
    Exchange sendRequest(String path, byte @Nullable [] body, Predicate<HttpResponse<byte[]>> isRejection) {
        StoreRequest request = new StoreRequest(path, body, isRejection);
        try {
            Failover.runRequest(policy, nodes.size(), request.firstIndex, request);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return new Exchange(null, "the thread was interrupted");
        } finally {
            request.attempts.forEach(HttpAttempt::cancel);
        }
        return request.createExchange();
    }

    /** Sends a GET, and parses its body. Throws {@link StoreException} for any status but 200. */
    <T> T readJson(String path, Set<Integer> rejectionStatuses, Class<T> type) {
        return sendRequest(path, null, rejectionStatuses).parseBody(type);
    }

    /** Sends one POST, and ignores its outcome. */
    void sendHint(String path, byte[] body) {
        startAttempt(preferredNode.getIndex(), path, body);
    }

    private static boolean isRetryable(int status) {
        return status == 408 || status == 429 || status >= 500;
    }

    private HttpAttempt startAttempt(int nodeIndex, String path, byte @Nullable [] body) {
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
        return new HttpAttempt(httpClient, request, body);
    }

    private final class StoreRequest implements IdempotentRequest<HttpResponse<byte[]>> {
        private final String path;
        private final byte @Nullable [] body;
        private final Predicate<HttpResponse<byte[]>> isRejection;
        private final int firstIndex = preferredNode.getIndex();
        private final List<HttpAttempt> attempts = new ArrayList<>();

        /** The attempts that are open, or have failed, by {@link Attempt#number}. */
        private final Map<Integer, HttpAttempt> unansweredAttemptByNumber = new HashMap<>();

        private final Map<Integer, HttpResponse<byte[]>> rejectionByNodeIndex = new HashMap<>();
        private final Set<Integer> unreachableNodeIndexes = new HashSet<>();
        private int lastAttemptNumber;
        private int openAttemptCount;
        private @Nullable HttpResponse<byte[]> finalResponse;
        private String lastFailure = "no node answered in time";

        StoreRequest(String path, byte @Nullable [] body, Predicate<HttpResponse<byte[]>> isRejection) {
            this.isRejection = isRejection;
            this.path = path;
            this.body = body;
        }

        @Override
        public CompletableFuture<HttpResponse<byte[]>> sendAttempt(int nodeIndex) {
            lastAttemptNumber++;
            HttpResponse<byte[]> rejection = rejectionByNodeIndex.get(nodeIndex);
            if (rejection != null) {
                return CompletableFuture.completedFuture(rejection);
            }
            if (selectDownload() && lastAttemptNumber > nodes.size()) {
                // Nothing is sent. The hedge delay causes the next check of the download.
                return new CompletableFuture<>();
            }
            HttpAttempt attempt = startAttempt(nodeIndex, path, body);
            attempts.add(attempt);
            unansweredAttemptByNumber.put(lastAttemptNumber, attempt);
            openAttemptCount++;
            return attempt.getResponse();
        }

        /** Cancels the downloads that have lost to the largest one that is arriving, and returns whether any is arriving. */
        private boolean selectDownload() {
            long nowNs = System.nanoTime();
            Map<HttpAttempt, HttpAttempt.Download> downloadByAttempt = new LinkedHashMap<>();
            for (HttpAttempt attempt : attempts) {
                HttpAttempt.Download download = attempt.findDownload();
                if (download != null && nowNs - download.lastReceiptNs() < DOWNLOAD_STALL_NS) {
                    downloadByAttempt.put(attempt, download);
                }
            }
            downloadByAttempt.entrySet().stream()
                    .sorted(Comparator.comparingInt(entry -> -entry.getValue().sizeBytes()))
                    .skip(1)
                    .filter(entry -> nowNs - entry.getValue().startNs() >= DOWNLOAD_RACE_NS)
                    .forEach(entry -> entry.getKey().cancel());
            return !downloadByAttempt.isEmpty();
        }

        @Override
        public Decision handleAttempt(Attempt<HttpResponse<byte[]>> attempt) {
            HttpAttempt httpAttempt = unansweredAttemptByNumber.get(attempt.number());
            if (httpAttempt == null) {
                // A repetition of a stored rejection.
                return Decision.RETRY;
            }
            openAttemptCount--;
            int nodeIndex = attempt.nodeIndex();
            HttpResponse<byte[]> response = attempt.response();
            unreachableNodeIndexes.remove(nodeIndex);
            if (response == null) {
                lastFailure = nodes.get(nodeIndex) + ": " + attempt.failure();
                if (!httpAttempt.mayHaveSentBody() && !rejectionByNodeIndex.containsKey(nodeIndex)) {
                    unreachableNodeIndexes.add(nodeIndex);
                }
            } else if (isRejection.test(response)) {
                lastFailure = nodes.get(nodeIndex) + ": status " + response.statusCode();
                unansweredAttemptByNumber.remove(attempt.number());
                rejectionByNodeIndex.put(nodeIndex, response);
            } else if (isRetryable(response.statusCode())) {
                lastFailure = nodes.get(nodeIndex) + ": status " + response.statusCode();
            } else {
                unansweredAttemptByNumber.remove(attempt.number());
                boolean wasForwarded =
                        response.headers().firstValue("Forwarded-To").isPresent();
                preferredNode.recordResponse(firstIndex, nodeIndex, wasForwarded);
                finalResponse = response;
                return Decision.FINISH;
            }
            boolean isRejected = openAttemptCount == 0
                    && 2 * rejectionByNodeIndex.size() > nodes.size()
                    && rejectionByNodeIndex.size() + unreachableNodeIndexes.size() == nodes.size();
            return isRejected ? Decision.FINISH : Decision.RETRY;
        }

        /** Call it once all attempts are cancelled. */
        Exchange createExchange() {
            HttpResponse<byte[]> response = finalResponse;
            if (response == null && 2 * rejectionByNodeIndex.size() >= nodes.size()) {
                response = rejectionByNodeIndex.values().iterator().next();
            }
            boolean isConclusive = response != null
                    && unansweredAttemptByNumber.values().stream().noneMatch(HttpAttempt::mayHaveSentBody);
            return new Exchange(response, isConclusive ? null : lastFailure);
        }
    }
}
