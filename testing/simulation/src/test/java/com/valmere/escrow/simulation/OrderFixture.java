package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.JsonNode;

/** Store 1 has received 5 turkeys, and store 2 has received 10. */
abstract class OrderFixture extends SalvageFixture {
    static final String SKU = "turkey";
    static final long OTHER_STOCK = 10;

    @BeforeEach
    void deliverTurkeys() {
        callHub("PUT", "/v1/items/" + SKU, Map.of("name", SKU));
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(1, "/v1/deliveries", createFields(5));
        postOperation(2, "/v1/deliveries", createFields(OTHER_STOCK));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    /** {@code members} alternate between names and values. */
    static Map<String, Object> createFields(long quantity, Object... members) {
        Map<String, Object> fields = new HashMap<>();
        fields.put("lines", List.of(Map.of("sku", SKU, "quantity", quantity)));
        for (int i = 0; i < members.length; i += 2) {
            fields.put((String) members[i], members[i + 1]);
        }
        return fields;
    }

    /** Returns the identity of the accepted write. */
    Map<String, ?> acceptWrite(String path, Map<String, ?> fields) {
        postOperation(1, path, fields);
        return Map.of("till", "t", "sequence", lastSequence);
    }

    JsonNode refuseWrite(String path, Map<String, ?> fields, String expectedCode) {
        JsonNode body = client.awaitAnswer(createWrite(1, path, fields)).body();
        assertThat(body.path("code").asString()).as("%s", body).isEqualTo(expectedCode);
        return body;
    }

    Map<String, ?> placeOrder(long quantity) {
        return acceptWrite("/v1/sales", createFields(quantity, "order", true));
    }

    Map<String, ?> editOrder(Map<String, ?> order, long quantity) {
        return acceptWrite("/v1/sales", createFields(quantity, "order", true, "replaces", order));
    }

    void pickUpOrder(Map<String, ?> order, long quantity) {
        acceptWrite("/v1/sales", createFields(quantity, "replaces", order));
    }

    void voidOrder(Map<String, ?> order) {
        acceptWrite("/v1/voids", Map.of("original", order));
    }

    Map<String, ?> countShelf(long quantity) {
        return acceptWrite("/v1/counts", createFields(quantity, "corrects", null));
    }

    void assertStoreItem(long expectedStock, long expectedOrdered) {
        JsonNode item = client.await(Request.ofGet(STORE_NODES, "/v1/items/" + SKU));
        assertThat(List.of(
                        item.required("stock").asLong(),
                        item.required("ordered").asLong()))
                .as("stock and ordered")
                .containsExactly(expectedStock, expectedOrdered);
    }

    /** Asserts store 1's figures, the chain's balance and the audit. */
    void assertStock(long expectedStock, long expectedOrdered) {
        simulator.runFor(SETTLE_TIME_MS);
        assertStoreItem(expectedStock, expectedOrdered);
        JsonNode item = callHub("GET", "/v1/items/" + SKU, null);
        assertThat(item.required("on_hand").asLong()).as("%s", item).isEqualTo(expectedStock + OTHER_STOCK);
        assertThat(item.required("compensated").asLong()).isZero();
        assertCleanAudit();
    }

    /** Rebuilds the store without the {@code operations}, and returns the logs that have them. */
    List<StoppedLog> loseOperations(boolean wereMerged, Runnable operations) throws IOException {
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = wereMerged ? blockUploads() : cutStore();
        simulator.runFor(wereMerged ? 0 : SETTLE_TIME_MS);
        operations.run();
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        rebuildStore(List.of());
        return logs;
    }
}
