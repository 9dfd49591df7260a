package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Two items have the same operations at a lost store. A row of 0 clears one before the merge of its disk, and the other after it. */
class ClearedRecordTest extends SalvageFixture {
    private static final String EARLY_SKU = "cleared-before";
    private static final String LATE_SKU = "cleared-after";
    private static final List<String> SKUS = List.of(EARLY_SKU, LATE_SKU);

    @ParameterizedTest
    @CsvSource({
        "0, deliveries=100, sales=40, 10",
        "20, deliveries=100, sales=40, 30",
        "-20, deliveries=100, sales=40, 10",
        "-70, deliveries=100, sales=20, 10",
        "0, deliveries=100, deliveries=30 sales=5, 10",
        "20, counts=0, deliveries=30, 30",
        "20, sales=3, sales=1, 26",
        "20, sales=3, deliveries=1, 28",
        "20, sales=3, deliveries=8, 30",
        "0, deliveries=100, sales=5 counts=80 sales=7, 10",
        "20, deliveries=100, counts=80, 30",
        "20, deliveries=100, sales=5 counts=110 sales=7, 15",
        "20, deliveries=100, counts=1000 counts=100, 30",
        "-20, deliveries=100, counts=90 sales=7, 10",
        "0, deliveries=100, sales=103, 10",
        "20, deliveries=100, sales=104, 26"
    })
    void orderOfTheRowAndTheMergeDoesNotChangeTheBalance(
            long unlocated, String mergedOperations, String unmergedOperations, long expectedBalance) {
        SKUS.forEach(sku -> callHub("PUT", "/v1/items/" + sku, Map.of("name", sku, "oversell_limit", 50)));
        simulator.runFor(SETTLE_TIME_MS);
        postOperations(2, "deliveries=10");
        adjustBalances(Math.max(0, unlocated));
        postOperations(1, mergedOperations);
        adjustBalances(Math.min(0, unlocated));
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperations(1, unmergedOperations);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), List.of());

        clearRecord(EARLY_SKU);
        clearRecord(EARLY_SKU);
        salvage.rebuildStores(List.of(1), logs);
        salvage.rebuildStores(List.of(1), logs);
        clearRecord(LATE_SKU);

        assertThat(readTotals(EARLY_SKU)).isEqualTo(readTotals(LATE_SKU)).startsWith(expectedBalance);
        assertThat(callHub("GET", "/v1/compensations", null).required("compensations"))
                .isEmpty();
    }

    /** @param operations separated by spaces, each as {@code endpoint=quantity} */
    private void postOperations(int store, String operations) {
        for (String operation : operations.split(" ", -1)) {
            String[] parts = operation.split("=", -1);
            List<?> lines = SKUS.stream()
                    .map(sku -> Map.of("sku", sku, "quantity", Long.parseLong(parts[1])))
                    .toList();
            postOperation(
                    store,
                    "/v1/" + parts[0],
                    parts[0].equals("sales") ? Map.of("lines", lines, "goods_in_hand", true) : Map.of("lines", lines));
        }
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void adjustBalances(long quantity) {
        if (quantity != 0) {
            SKUS.forEach(sku -> client.await(new Request(
                    HUB_NODES,
                    "POST",
                    "/v1/items/" + sku + "/adjustments",
                    Map.of("Idempotency-Key", "unlocated"),
                    Map.of("quantity", quantity, "reason", "test"))));
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private void clearRecord(String sku) {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", sku, "stock", 0))));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private List<Long> readTotals(String sku) {
        JsonNode item = callHub("GET", "/v1/items/" + sku, null);
        return Stream.of("on_hand", "unlocated", "debt")
                .map(field -> item.required(field).asLong())
                .toList();
    }
}
