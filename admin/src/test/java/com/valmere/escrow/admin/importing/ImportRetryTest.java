package com.valmere.escrow.admin.importing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.valmere.escrow.admin.api.ApiClient;
import com.valmere.escrow.admin.api.HubClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ImportRetryTest {
    private final List<String> idempotencyKeys = new CopyOnWriteArrayList<>();

    /** The hubs answer a repeated key with the counts of the attempt that applied the batch. */
    @Test
    void aRetryRepeatsTheKeyOfItsBatchAndANewImportDoesNot() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleExchange);
        server.start();
        try (HttpClient httpClient = HttpClient.newHttpClient()) {
            URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
            HubClient hubs = new HubClient(new ApiClient(httpClient, List.of(url), "token"));
            importProduct(hubs);
            importProduct(hubs);
        } finally {
            server.stop(0);
        }

        assertThat(idempotencyKeys).hasSize(3).doesNotContainNull();
        assertThat(idempotencyKeys.getFirst())
                .isEqualTo(idempotencyKeys.get(1))
                .isNotEqualTo(idempotencyKeys.getLast());
    }

    private static void importProduct(HubClient hubs) throws IOException {
        byte[] content = "sku,name,unit,stock\ntea,Tea,each,5\n".getBytes(StandardCharsets.UTF_8);
        try (CsvImport rows = new CsvImport(CsvImport.Subject.PRODUCTS, ChainKeys.ANY)) {
            rows.readFile(new CsvFile("products.csv", new ByteArrayInputStream(content), StandardCharsets.UTF_8));
            rows.uploadRows(hubs, false, _ -> {});
        }
    }

    /** Answers the first import request with 503. */
    private void handleExchange(HttpExchange exchange) throws IOException {
        boolean isImport = exchange.getRequestMethod().equals("POST");
        if (isImport) {
            idempotencyKeys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
        }
        byte[] body = """
                {"shard_count": 1, "lagging_store_count": 0, "applied_count": 1, "skipped_count": 0}
                """.getBytes(StandardCharsets.UTF_8);
        try (exchange) {
            exchange.sendResponseHeaders(isImport && idempotencyKeys.size() == 1 ? 503 : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
