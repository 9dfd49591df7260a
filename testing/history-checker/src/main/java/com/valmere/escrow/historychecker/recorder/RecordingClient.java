package com.valmere.escrow.historychecker.recorder;

import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Sends HTTP requests to a chain, and appends them to a history. Thread-safe. */
public final class RecordingClient implements AutoCloseable {
    /** The time that the promises allow for a recovery. */
    public static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

    private final HttpClient httpClient;
    private final SSLContext sslContext;
    private final HistoryFile history;
    private final Map<String, String> movedUrlsByNodeId = new ConcurrentHashMap<>();

    public RecordingClient(HistoryFile history, SSLContext sslContext) {
        this.history = history;
        this.sslContext = sslContext;
        httpClient = createHttpClient();
    }

    private HttpClient createHttpClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(Duration.ofSeconds(2))
                .sslContext(sslContext)
                .build();
    }

    public HistoryFile getHistory() {
        return history;
    }

    /** Sends all later requests for {@code node}, which has moved, to {@code url}. */
    public void setUrl(Node node, String url) {
        movedUrlsByNodeId.put(node.id(), url);
    }

    /** Records a GET. The context describes the request to the checker, and is not sent. */
    Event recordGet(Kind kind, Node node, String path, JsonNode context) {
        return history.append(send(httpClient, kind, node, "GET", path, context, REQUEST_TIMEOUT));
    }

    Event recordPost(Kind kind, Node node, String path, JsonNode body) {
        return history.append(send(httpClient, kind, node, "POST", path, body, REQUEST_TIMEOUT));
    }

    /** Sends a write through {@code hub}, and records it as a request to {@code path} at {@code store}. */
    Event recordRelayedWrite(Node hub, int store, String path, JsonNode body) {
        Event sent = send(
                httpClient,
                Kind.WRITE,
                hub,
                "POST",
                path.replace("/v1/", "/v1/stores/" + store + "/"),
                body,
                REQUEST_TIMEOUT);
        return history.append(new Event(
                Kind.WRITE,
                sent.startUs(),
                sent.endUs(),
                hub.id(),
                store,
                path,
                body,
                sent.status(),
                sent.replayed(),
                sent.response()));
    }

    /** Records a PUT on a connection of its own, which is closed when this returns. */
    void recordPut(Kind kind, Node node, String path, JsonNode body, Duration timeout) {
        try (HttpClient sender = createHttpClient()) {
            history.append(send(sender, kind, node, "PUT", path, body, timeout));
            sender.shutdownNow();
        }
    }

    /** Sends a GET without recording it. */
    public Event sendGet(Node node, String path) {
        return sendRequest(node, "GET", path, Json.createObject());
    }

    /** Sends a request without recording it. */
    Event sendRequest(Node node, String method, String path, JsonNode body) {
        return send(httpClient, Kind.SETUP, node, method, path, body, QUERY_TIMEOUT);
    }

    /** Repeats a request while its outcome is unknown, up to the recovery timeout, and returns the last attempt. */
    static Event retryRequest(Supplier<Event> request) {
        Event attempt = request.get();
        long deadlineUs = attempt.startUs() + TimeUnit.MICROSECONDS.convert(RECOVERY_TIMEOUT);
        while (attempt.needsRetry() && attempt.endUs() < deadlineUs) {
            Tasks.sleepMs(100);
            attempt = request.get();
        }
        return attempt;
    }

    /** Waits for a promised condition, and records whether it held within the recovery timeout. */
    public boolean recordWait(String description, BooleanSupplier condition) {
        long startUs = history.getTimeUs();
        boolean isMet = Tasks.waitUntil(RECOVERY_TIMEOUT, condition);
        history.appendInterval(Kind.WAIT, startUs, 0, description, isMet ? 200 : 0, Json.createObject());
        return isMet;
    }

    private Event send(
            HttpClient sender, Kind kind, Node node, String method, String path, JsonNode body, Duration timeout) {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        URI.create(movedUrlsByNodeId.getOrDefault(node.id(), node.url()) + path))
                .timeout(timeout)
                .header("Authorization", "Bearer " + node.token());
        if (!method.equals("GET")) {
            request.header("Content-Type", "application/json")
                    .method(method, HttpRequest.BodyPublishers.ofString(body.toString()));
        }
        if (kind == Kind.ADJUSTMENT) {
            request.header("Idempotency-Key", Json.getText(body, "reason"));
        }
        long startUs = history.getTimeUs();
        int status = 0;
        boolean isReplayed = false;
        JsonNode responseBody;
        try {
            // The request's own timeout ends at the response headers, and a node can pause after them.
            HttpResponse<String> response = sender.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                    .orTimeout(timeout.toSeconds() + 1, TimeUnit.SECONDS)
                    .join();
            status = response.statusCode();
            isReplayed = response.headers().allValues("Idempotent-Replayed").contains("true");
            responseBody = parseBody(response.body());
        } catch (CompletionException e) {
            responseBody = Json.createObject().put("error", String.valueOf(e.getCause()));
        }
        return new Event(
                kind,
                startUs,
                history.getTimeUs(),
                node.id(),
                node.getStore(),
                path,
                body,
                status,
                isReplayed,
                responseBody);
    }

    private static JsonNode parseBody(String text) {
        try {
            return text.isBlank() ? Json.createObject() : Json.MAPPER.readTree(text);
        } catch (JacksonException e) {
            return Json.createObject().put("text", text);
        }
    }

    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
