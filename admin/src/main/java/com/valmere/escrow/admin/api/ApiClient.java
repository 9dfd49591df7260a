package com.valmere.escrow.admin.api;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.client.failover.Attempt;
import com.valmere.escrow.client.failover.Failover;
import com.valmere.escrow.client.failover.IdempotentRequest;
import com.valmere.escrow.client.failover.RetryPolicy;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.transport.security.RepairSignature;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends blocking JSON requests to a set of equivalent nodes: those of one store, or of the hubs. Thread-safe.
 *
 * <p>A request body is a {@code byte[]} of JSON, or any object that {@link Json#MAPPER} serializes.
 */
public final class ApiClient {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(35);
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.ofSequential(Duration.ofMillis(100), Duration.ofSeconds(60));

    private final HttpClient httpClient;
    private final List<URI> urls;
    private final Map<String, String> credentialHeaders;
    private final AtomicInteger preferredUrlIndex = new AtomicInteger();

    /** Uses the first of {@code urls} until it fails. */
    public ApiClient(HttpClient httpClient, List<URI> urls, String token) {
        this(httpClient, urls, Map.of("Authorization", "Bearer " + token));
    }

    private ApiClient(HttpClient httpClient, List<URI> urls, Map<String, String> credentialHeaders) {
        this.httpClient = httpClient;
        this.urls = List.copyOf(urls);
        this.credentialHeaders = credentialHeaders;
    }

    public static String encodePathSegment(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    public List<URI> getUrls() {
        return urls;
    }

    /** Returns a client of the same nodes that starts at the node {@code urlIndex}, modulo their number. */
    public ApiClient withPreferredUrl(int urlIndex) {
        ApiClient client = new ApiClient(httpClient, urls, credentialHeaders);
        client.preferredUrlIndex.set(urlIndex % urls.size());
        return client;
    }

    public ApiClient withToken(String otherToken) {
        return new ApiClient(httpClient, urls, otherToken);
    }

    ApiClient withRepairSignature(String signature) {
        Map<String, String> headers = new HashMap<>(credentialHeaders);
        headers.put(RepairSignature.HEADER, signature);
        return new ApiClient(httpClient, urls, headers);
    }

    /** Returns the body of a successful GET. */
    public JsonNode getJson(String path) {
        return sendRequest("GET", path, null).requireSuccess();
    }

    public ApiResponse sendRequest(String method, String path, @Nullable Object body) {
        return sendRequest(method, path, body, Map.of());
    }

    /**
     * Repeats the request at each node in turn until its outcome is known. Throws a {@link CommandException} after a
     * minute, or at once if every node refuses the connection.
     */
    public ApiResponse sendRequest(String method, String path, @Nullable Object body, Map<String, String> headers) {
        NodeRequest request = new NodeRequest(url -> sendToNode(url, method, path, body, headers, REQUEST_TIMEOUT));
        try {
            Failover.runRequest(RETRY_POLICY, urls.size(), preferredUrlIndex.get(), request);
        } catch (InterruptedException e) {
            throw CommandException.ofInterruption(e);
        }
        if (request.finalResponse == null) {
            throw new CommandException(method + " " + path + " got no answer in "
                    + RETRY_POLICY.timeout().toSeconds()
                    + " s. Check that two of the three replicas run and are connected. Last error: "
                    + request.lastFailure);
        }
        return request.finalResponse;
    }

    /** Makes one attempt at the preferred node, and returns any response. */
    public ApiResponse sendOnce(String method, String path, @Nullable Object body, Duration timeout)
            throws IOException {
        return sendToNode(urls.get(preferredUrlIndex.get()), method, path, body, Map.of(), timeout);
    }

    private String describeRefusal(Throwable refusal) {
        return refusal instanceof SSLHandshakeException
                ? "the TLS handshake with " + urls.getFirst() + " failed: " + refusal.getMessage()
                        + ". Pass the deployment's ca.pem with --ca-file."
                : "no node accepts connections at " + urls.getFirst()
                        + (urls.size() > 1 ? " or at its " + (urls.size() - 1) + " alternatives" : "")
                        + ". If the cluster is stopped, start it ('escrow cluster up --dir DIR' for a local one).";
    }

    private ApiResponse sendToNode(
            URI nodeUrl,
            String method,
            String path,
            @Nullable Object body,
            Map<String, String> headers,
            Duration timeout)
            throws IOException {
        URI url = nodeUrl.resolve(path);
        HttpRequest.Builder request = HttpRequest.newBuilder(url).timeout(timeout);
        credentialHeaders.forEach(request::header);
        if (body == null) {
            request.method(method, HttpRequest.BodyPublishers.noBody());
        } else {
            byte[] json = body instanceof byte[] bytes ? bytes : Json.MAPPER.writeValueAsBytes(body);
            request.method(method, HttpRequest.BodyPublishers.ofByteArray(json))
                    .header("Content-Type", "application/json");
        }
        headers.forEach(request::setHeader);
        try {
            HttpResponse<byte[]> response = httpClient.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            return new ApiResponse(url, response.statusCode(), response.headers(), response.body());
        } catch (InterruptedException e) {
            throw CommandException.ofInterruption(e);
        }
    }

    private interface Sender {
        ApiResponse sendTo(URI nodeUrl) throws IOException;
    }

    private final class NodeRequest implements IdempotentRequest<ApiResponse> {
        private final Sender sender;
        private int consecutiveRefusalCount;
        private @Nullable ApiResponse finalResponse;
        private @Nullable String lastFailure;

        NodeRequest(Sender sender) {
            this.sender = sender;
        }

        @Override
        public CompletableFuture<ApiResponse> sendAttempt(int nodeIndex) {
            try {
                return CompletableFuture.completedFuture(sender.sendTo(urls.get(nodeIndex)));
            } catch (IOException e) {
                return CompletableFuture.failedFuture(e);
            }
        }

        @Override
        public Decision handleAttempt(Attempt<ApiResponse> attempt) {
            ApiResponse response = attempt.response();
            if (response != null && !response.isRetryable()) {
                preferredUrlIndex.set(attempt.nodeIndex());
                finalResponse = response;
                return Decision.FINISH;
            }
            Throwable failure = attempt.failure();
            lastFailure = response != null ? response.toString() : urls.get(attempt.nodeIndex()) + ": " + failure;
            if (failure instanceof ConnectException || failure instanceof SSLHandshakeException) {
                if (++consecutiveRefusalCount == urls.size()) {
                    throw new CommandException(describeRefusal(failure), failure);
                }
                return Decision.RETRY_WITHOUT_BACKOFF;
            }
            consecutiveRefusalCount = 0;
            return Decision.RETRY;
        }
    }
}
