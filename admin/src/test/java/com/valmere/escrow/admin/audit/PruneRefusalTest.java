package com.valmere.escrow.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.HttpClients;
import com.valmere.escrow.admin.api.HubClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class PruneRefusalTest {
    private static final String DISCREPANCIES = """
            {"next": null, "discrepancies": [
              {"kind": "unmerged_operations", "store": 2, "recorded_at": "2026-01-01T00:00:00Z"}]}""";
    private static final String CHECKPOINT = "{\"is_running\": false, \"pruned_operation_count\": 1}";

    @Test
    void nothingIsPrunedWhileAStoreHasUnmergedOperations() throws IOException {
        List<String> methods = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            methods.add(exchange.getRequestMethod());
            byte[] body = (exchange.getRequestMethod().equals("GET") ? DISCREPANCIES : CHECKPOINT)
                    .getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        try {
            URI url = URI.create("http://localhost:" + server.getAddress().getPort());
            HubClient hubs = new HubClient(new ApiClient(HttpClients.createDefault(), List.of(url), "token"));

            assertThatThrownBy(() -> Audit.pruneHistory(hubs, 7, null))
                    .hasMessageContaining("nothing was pruned, because store 2");
            assertThat(methods).containsOnly("GET");
        } finally {
            server.stop(0);
        }
    }
}
