package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A stock row of 0 clears a retired store's record, and is repeated after a restore of the hubs. */
class RetiredRecordFeedTest extends SalvageFixture {

    @Test
    void adjustmentKeepsItsId() throws IOException {
        deliverApples();
        retireFirstStore();
        List<String> expectedIds = clearRecord();

        HostSteps.destroyAndRestoreHubs(simulator, cluster);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(clearRecord()).hasSize(1).isEqualTo(expectedIds);
    }

    private void deliverApples() {
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 40))));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void retireFirstStore() {
        callHub("POST", "/v1/stores/1/retire", Map.of());
        simulator.runFor(UPLOAD_TIME_MS);
    }

    /** Returns the ids of all adjustments in the feed. */
    private List<String> clearRecord() {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "apple", "stock", 0))));
        simulator.runFor(SETTLE_TIME_MS);
        return callHub("GET", "/v1/feed?sources=hub", null)
                .required("entries")
                .valueStream()
                .filter(entry -> entry.required("type").asString().equals("adjustment"))
                .map(entry -> entry.required("id").asString())
                .toList();
    }
}
