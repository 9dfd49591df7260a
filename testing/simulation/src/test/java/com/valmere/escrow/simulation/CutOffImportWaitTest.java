package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulation.ApiClient.Request;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CutOffImportWaitTest extends SalvageFixture {
    private static final int IMPORT_COUNT = 40;
    private static final int MAX_POLL_COUNT = 10_000;

    /** The slice can come from a pass that runs during the wait. Each import has another offset from the cut and the heal. */
    @Test
    void storeHasItsSliceAfterTheDocumentedWait() {
        for (int index = 0; index < IMPORT_COUNT; index++) {
            String sku = "tea-" + index;
            importRow("products", Map.of("sku", sku, "name", sku, "unit", "each", "stock", 0));
            cutStore();
            simulator.runFor(index * 150L);
            importRow("stock", Map.of("store", 1, "sku", sku, "stock", 30));
            callHub("GET", "/v1/propagation", null);
            simulator.runFor(index * 37L % 500);
            simulator.getNetwork().healAll();

            waitForStore();

            JsonNode item = client.await(Request.ofGet(STORE_NODES, "/v1/items/" + sku));
            assertThat(item.required("slice").asLong()).as("%s", item).isEqualTo(30);
            assertThat(item.required("slice_if_cut").asLong())
                    .as("%s", item)
                    .isEqualTo(callHub("GET", "/v1/items/" + sku + "/slices", null)
                            .requiredAt("/slices/0/held")
                            .asLong());
        }
    }

    private void importRow(String subject, Map<String, ?> row) {
        callHub("POST", "/v1/imports/" + subject, Map.of("rows", List.of(row)));
    }

    private void waitForStore() {
        assertThat(Stream.generate(() -> callHub("GET", "/v1/stores/1", null))
                        .limit(MAX_POLL_COUNT)
                        .filter(store -> store.required("mode").asString().equals("connected")
                                && store.required("pending_directive_count").asLong() == 0)
                        .findFirst())
                .isPresent();
        assertThat(callHub("GET", "/v1/propagation", null)
                        .required("lagging_store_count")
                        .asLong())
                .isZero();
    }
}
