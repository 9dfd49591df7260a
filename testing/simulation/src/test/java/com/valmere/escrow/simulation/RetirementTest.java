package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A store is retired while it is cut off, and then reconnects. */
class RetirementTest extends ChainFixture {
    @BeforeEach
    void retireCutOffStore() {
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        simulator.runFor(SETTLE_TIME_MS);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", false));
    }

    @Test
    void storeBooksItsDeliveryOfAnItemThatWasCreatedDuringTheCut() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "tea"));
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 7))));

        healCut();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asInt()).isEqualTo(7);
        postOperation(2, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 7))));
    }

    @Test
    void unlocatedStockCancelsTheStoresLastFind() {
        long quantity = readApples().get("slice_if_cut").asLong() + 2;
        postOperation(
                1,
                "/v1/sales",
                Map.of("lines", List.of(Map.of("sku", "apple", "quantity", quantity)), "goods_in_hand", true));

        healCut();

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(9_000 - quantity);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeVoidsItsOpenOrders(boolean isForced) {
        callHub("POST", "/v1/stores/1/retire", Map.of("force", isForced));
        postOperation(1, "/v1/deliveries", Map.of("lines", createLines(10)));
        postOperation(1, "/v1/sales", Map.of("lines", createLines(4), "order", true));

        healCut();

        for (String sku : List.of("apple", "bread", "cheese")) {
            JsonNode item = callHub("GET", "/v1/items/" + sku, null);
            assertThat(List.of(item.get("on_hand").asLong(), item.get("sold").asLong()))
                    .containsExactly(9_010L, 0L);
        }
        assertCleanAudit();
    }

    private void healCut() {
        simulator.getNetwork().healAll();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private JsonNode readApples() {
        return client.await(Request.ofGet(ApiClient.getStoreNodes(1), "/v1/items/apple"));
    }
}
