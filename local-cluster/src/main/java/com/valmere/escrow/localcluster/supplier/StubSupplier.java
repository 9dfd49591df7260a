package com.valmere.escrow.localcluster.supplier;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.localcluster.supplier.ChargeRecord.Charge;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Json;
import com.valmere.escrow.runtime.http.Problem;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A supplier for demonstrations and tests: an HTTP server on loopback that records each POST durably before it answers,
 * and lists its record on GET. It serves as a compensation webhook too. Thread-safe.
 */
public final class StubSupplier implements Closeable {
    private static final int MAX_BODY_SIZE_BYTES = 64 << 10;

    /** What the supplier does with one POST. */
    public enum Behavior {
        ACCEPT,
        /** Runs the charge, then closes the connection without an answer. */
        LOSE_REPLY,
        /** Answers 503 without running the charge. */
        FAIL,
        /** Answers 400 without running the charge. */
        REJECT
    }

    private final HttpServer server;
    private final ChargeRecord record;
    private final boolean deduplicates;
    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile Function<JsonNode, Behavior> behaviorByBody = _ -> Behavior.ACCEPT;

    private StubSupplier(HttpServer server, ChargeRecord record, boolean deduplicates) {
        this.server = server;
        this.record = record;
        this.deduplicates = deduplicates;
    }

    /** Listens on {@code port}, or on any free port if it is 0. Unless {@code deduplicates}, every POST is a charge. */
    public static StubSupplier start(int port, Path recordFile, boolean deduplicates) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        StubSupplier supplier = new StubSupplier(server, new ChargeRecord(recordFile), deduplicates);
        server.createContext("/", supplier::handleExchange);
        server.setExecutor(
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory()));
        server.start();
        return supplier;
    }

    public URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/charges");
    }

    public void setBehavior(Function<JsonNode, Behavior> newBehaviorByBody) {
        behaviorByBody = newBehaviorByBody;
    }

    /** Returns the charges that ran, in order. */
    public synchronized List<Charge> listCharges() {
        return record.listCharges();
    }

    /** Returns the number of POSTs since the start, repeated and refused ones included. */
    public int getRequestCount() {
        return requestCount.get();
    }

    @Override
    public synchronized void close() throws IOException {
        server.stop(0);
        record.close();
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            try {
                switch (exchange.getRequestMethod()) {
                    case "GET" -> sendResponse(exchange, HttpResponse.ofJson(200, Map.of("charges", listCharges())));
                    case "POST" -> handleCharge(exchange);
                    default -> throw new Problem(405, "method_not_allowed", "the supplier accepts GET and POST");
                }
            } catch (Problem problem) {
                sendResponse(exchange, problem.toResponse());
            }
        }
    }

    private void handleCharge(HttpExchange exchange) throws IOException {
        requestCount.incrementAndGet();
        Charge charge = parseCharge(exchange);
        switch (behaviorByBody.apply(charge.body())) {
            case ACCEPT -> sendResponse(exchange, HttpResponse.ofJson(runCharge(charge) ? 201 : 200, charge));
            case LOSE_REPLY -> runCharge(charge);
            case FAIL -> throw new Problem(503, "unavailable", "the supplier is down");
            case REJECT -> throw new Problem(400, "rejected", "the supplier rejects this charge");
        }
    }

    private static Charge parseCharge(HttpExchange exchange) throws IOException {
        String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
        if (key == null) {
            throw Problem.ofInvalidField("Idempotency-Key", "is required");
        }
        try {
            byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_SIZE_BYTES);
            return new Charge(key, Json.MAPPER.readValue(body, JsonNode.class));
        } catch (JacksonException _) {
            throw Problem.ofInvalidField("body", "must be JSON of at most " + MAX_BODY_SIZE_BYTES + " bytes");
        }
    }

    /** Returns false if {@code charge} is a repetition. */
    private synchronized boolean runCharge(Charge charge) throws IOException {
        Charge earlier = deduplicates ? record.findCharge(charge.idempotencyKey()) : null;
        if (earlier == null) {
            record.appendCharge(charge);
        } else if (!earlier.equals(charge)) {
            throw new Problem(422, "idempotency_conflict", "Idempotency-Key was already used with another body");
        }
        return earlier == null;
    }

    private static void sendResponse(HttpExchange exchange, HttpResponse response) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", response.contentType());
        exchange.sendResponseHeaders(response.status(), response.body().length);
        exchange.getResponseBody().write(response.body());
    }
}
