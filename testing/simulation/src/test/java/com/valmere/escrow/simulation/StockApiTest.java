package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.api.ImportCounts;
import com.valmere.escrow.simulation.ApiClient.Answer;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Each store's stock record, from its import through the hub's reads, the feed and the audit. */
class StockApiTest extends ChainFixture {
    private static final String UPC_A = "042100005264";
    private static final String UPC_E = "04252614";

    @BeforeEach
    void importProduct() {
        callHub(
                "POST",
                "/v1/imports/products",
                Map.of("rows", List.of(Map.of("sku", UPC_A, "name", "Cola", "unit", "each", "stock", 0))));
    }

    @Test
    void importLocatesStockOnceEvenAtAPartitionedStore() {
        SimulatedNetwork.Cut cut = partitionStore(3);
        List<Map<String, ?>> rows = List.of(createRow(1, "apple", 40), createRow(1, UPC_E, 12), createRow(3, UPC_A, 5));

        assertThat(importStock(rows)).isEqualTo(new ImportCounts(3, 0, 0, 0, List.of()));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(importStock(rows)).isEqualTo(new ImportCounts(0, 3, 0, 0, List.of()));

        JsonNode apple = callHub("GET", "/v1/items/apple", null);
        assertThat(apple.get("on_hand").asLong()).isEqualTo(9_000);
        assertThat(apple.get("unlocated").asLong()).isEqualTo(8_960);
        JsonNode cola = callHub("GET", "/v1/items/" + UPC_A, null);
        assertThat(cola.get("unlocated").asLong()).isZero();
        assertThat(cola.get("exclusive").asLong() + cola.get("exclusive_pool").asLong())
                .isEqualTo(17);
        assertThat(callHub("GET", "/v1/items/" + UPC_A + "/slices", null).get("slices"))
                .filteredOn(slice -> slice.hasNonNull("stock"))
                .map(slice -> slice.get("store") + ":" + slice.get("stock"))
                .containsExactly("1:12", "3:5");
        assertThat(callHub("GET", "/v1/stores/1/stock", null).get("stock"))
                .map(row -> row.get("sku").asString() + ":" + row.get("stock"))
                .containsExactlyInAnyOrder("apple:40", UPC_A + ":12");
        assertCleanAuditOfStores();
    }

    /** An importer sends a few batches at a time, so their latency bounds its rate. */
    @Test
    void importIsAnsweredOnceItsRowsAreMergedAndWaitsForNoPeriodicReport() {
        for (int store = 1; store <= 3; store++) {
            for (String sku : List.of("apple", "bread", "cheese")) {
                long startTimeMs = simulator.getTimeMs();
                callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(createRow(store, sku, 40))));

                assertThat(simulator.getTimeMs() - startTimeMs).isLessThan(500);
                assertThat(callHub("GET", "/v1/items/" + sku, null)
                                .get("unlocated")
                                .asLong())
                        .isEqualTo(9_000 - 40L * store);
            }
        }
    }

    @Test
    void rowWithAnUnknownKeyChangesNoShard() {
        Map.of("sku", createRow(1, "absent", 1), "store", createRow(9, "apple", 1))
                .forEach((field, invalidRow) -> {
                    List<Map<String, ?>> rows = List.of(
                            createRow(1, "apple", 1), createRow(1, "bread", 1), createRow(1, "cheese", 1), invalidRow);

                    Answer answer = client.awaitAnswer(
                            Request.ofWrite(HUB_NODES, "POST", "/v1/imports/stock", Map.of("rows", rows)));

                    assertThat(answer.body().get("field").asString()).isEqualTo("rows[3]." + field);
                    assertThat(callHub("GET", "/v1/stores/1/stock", null).get("stock"))
                            .isEmpty();
                });
    }

    @Test
    void foundStockIsListedUntilACountWhoseEffectIsInTheFeed() {
        importStock(List.of(createRow(1, UPC_A, 30)));
        postOperation(
                1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", UPC_E, "quantity", 32)), "goods_in_hand", true));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/recounts", null).get("recounts"))
                .map(recount ->
                        recount.get("store") + ":" + recount.get("name").asString() + ":" + recount.get("found"))
                .containsExactly("1:Cola:2");
        assertThat(callHub("GET", "/v1/recounts?store=2", null).get("recounts")).isEmpty();
        assertCleanAuditOfStores();

        postOperation(1, "/v1/counts", Map.of("lines", List.of(Map.of("sku", UPC_A, "quantity", 7))));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/recounts", null).get("recounts")).isEmpty();
        assertThat(callHub("GET", "/v1/feed?sources=hub", null).findValues("data"))
                .filteredOn(data -> data.has("reason"))
                .map(data -> data.get("store") + ":" + data.get("reason").asString() + ":" + data.get("quantity"))
                .containsExactly("1:count:7");
        assertCleanAuditOfStores();
    }

    @Test
    void storeNamesTheCauseOfAnUnknownSku() {
        Map<String, ?> sale = Map.of("lines", List.of(Map.of("sku", "101446.0", "quantity", 1)));

        JsonNode refusal = client.awaitAnswer(createWrite(1, "/v1/sales", sale)).body();

        assertThat(refusal.get("code").asString()).isEqualTo("unknown_item");
        assertThat(refusal.get("detail").asString()).contains("101446.0", "formatted as a number");
    }

    private SimulatedNetwork.Cut partitionStore(int store) {
        SimulatedNetwork.Cut cut = simulator.getNetwork().isolate(node -> isStore(node, store));
        simulator.runFor(SETTLE_TIME_MS);
        return cut;
    }

    private ImportCounts importStock(List<Map<String, ?>> rows) {
        JsonNode response = callHub("POST", "/v1/imports/stock", Map.of("rows", rows));
        simulator.runFor(SETTLE_TIME_MS);
        return ImportCounts.ofJson(response);
    }

    /** A digest covers a store's slices, standby parts and stock records. */
    private void assertCleanAuditOfStores() {
        assertCleanAudit();
        JsonNode hubDigests = runAudit("").at("/0/slices");
        for (int store = 1; store <= 3; store++) {
            Request request = Request.ofGet(ApiClient.getStoreNodes(store), "/v1/slice-digests");
            assertThat(hubDigests).containsAll(client.await(request).get("slice_digests"));
        }
    }

    private static Map<String, ?> createRow(int store, String sku, long stock) {
        return Map.of("store", store, "sku", sku, "stock", stock);
    }
}
