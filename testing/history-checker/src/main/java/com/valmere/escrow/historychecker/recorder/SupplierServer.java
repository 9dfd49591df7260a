package com.valmere.escrow.historychecker.recorder;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.historychecker.history.Event;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.Random;
import tools.jackson.databind.JsonNode;

/** A supplier that records every request, fails some, and loses the reply to others. One thread serves it. */
public final class SupplierServer implements AutoCloseable {
    private final HttpServer server;
    private final HistoryFile history;
    private final Random random;

    public SupplierServer(InetSocketAddress address, HistoryFile history, long seed) throws IOException {
        this.history = history;
        random = new Random(seed);
        server = HttpServer.create(address, 256);
        server.createContext("/", this::handleCharge);
        server.start();
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    private void handleCharge(HttpExchange exchange) throws IOException {
        try (exchange) {
            JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes());
            String key = Objects.toString(exchange.getRequestHeaders().getFirst("Idempotency-Key"), "");
            int status = switch (random.nextInt(12)) {
                case 0 -> 0;
                case 1 -> 503;
                default -> 200;
            };
            long timeUs = history.getTimeUs();
            int store = (int) Json.getLong(body, "store");
            history.append(new Event(
                    Event.Kind.SUPPLIER_REQUEST,
                    timeUs,
                    timeUs,
                    "",
                    store,
                    key,
                    body,
                    status,
                    false,
                    Json.createObject()));
            if (status != 0) {
                exchange.sendResponseHeaders(status, -1);
            }
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
