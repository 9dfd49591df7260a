package com.valmere.escrow.hub.console;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.hub.SimulatedHubs;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.http.HttpResponse;
import com.valmere.escrow.runtime.http.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;

/** Lets a browser reach one simulated hub node. */
final class SimulatorHttpBridge implements AutoCloseable {
    static final String TOKEN = "test-token";
    static final String READ_TOKEN = "read-token";

    private SimulatedHubs hubs;
    private final NodeId node;
    private final HttpServer server;
    private boolean isRevoked;
    private boolean isAnswering = true;

    SimulatorHttpBridge(SimulatedHubs hubs, NodeId node) throws IOException {
        this.hubs = hubs;
        this.node = node;
        this.server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleExchange);
        server.start();
    }

    String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
    }

    /** Runs {@code task}, which uses the simulator, between two of the browser's requests. */
    synchronized void runExclusively(Runnable task) {
        task.run();
    }

    synchronized void replaceHubs(SimulatedHubs newHubs) {
        hubs = newHubs;
    }

    synchronized void setRevoked(boolean isRevoked) {
        this.isRevoked = isRevoked;
    }

    /** Without answers, each request gets the page of a proxy whose hub node is down. */
    synchronized void setAnswering(boolean isAnswering) {
        this.isAnswering = isAnswering;
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handleExchange(HttpExchange exchange) throws IOException {
        try (exchange) {
            HttpResponse response = forwardRequest(exchange);
            response.headers().forEach(exchange.getResponseHeaders()::set);
            exchange.getResponseHeaders().set("Content-Type", response.contentType());
            exchange.sendResponseHeaders(response.status(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }

    private synchronized HttpResponse forwardRequest(HttpExchange exchange) throws IOException {
        String target = exchange.getRequestURI().toString();
        if (!isAnswering) {
            return new HttpResponse(
                    502, "text/html", "<h1>Bad Gateway</h1>".getBytes(StandardCharsets.UTF_8), Map.of());
        }
        String authorization = exchange.getRequestHeaders().getFirst("Authorization");
        Map<String, String> headers = new HashMap<>();
        headers.computeIfAbsent("If-Match", exchange.getRequestHeaders()::getFirst);
        if (("Bearer " + READ_TOKEN).equals(authorization)) {
            headers.put("Scope", "read");
        } else if (target.startsWith("/v1/") && (isRevoked || !("Bearer " + TOKEN).equals(authorization))) {
            return new Problem(401, "unauthenticated", "wrong token").toResponse();
        }
        byte[] body = exchange.getRequestBody().readAllBytes();
        return hubs.simulator.await(
                hubs.simulator.getHost(node).sendRequest(exchange.getRequestMethod(), target, headers, body));
    }
}
