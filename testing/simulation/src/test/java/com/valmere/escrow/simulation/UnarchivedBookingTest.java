package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnarchivedBookingTest extends SalvageFixture {
    @Test
    void rebuildDoesNotRepeatAMergedBooking() throws IOException {
        rebuildAfterUnarchivedBooking();

        assertThat(readTeaBalance()).isEqualTo(500);
    }

    @Test
    void deliveryOfAnUnarchivedBookingCanBePruned() throws IOException {
        rebuildAfterUnarchivedBooking();
        shiftWallClocks(cluster.getNodeIds(), 10);

        assertThat(pruneHistory(7)).isPositive();
    }

    private void rebuildAfterUnarchivedBooking() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 500))));
        cut.heal();
        simulator.runFor(COMPACTION_TIME_MS);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        callHub("PUT", "/v1/items/tea", Map.of("name", "tea"));
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readTeaBalance()).isEqualTo(500);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        rebuildStore(List.of());
    }

    private long readTeaBalance() {
        return callHub("GET", "/v1/items/tea", null).required("on_hand").asLong();
    }
}
