package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Store 1 has an open order of 5, and counts 2. The chain's 10 unlocated units lie at store 2, which sells them all. */
class UnfilledUnlocatedOrderTest extends CompensationFixture {
    @Test
    void missingOrderedGoodsDrawNoUnlocatedStock() {
        sellUnlocatedStockInHand();

        postTea(3, "/v1/deliveries", 20);

        assertOnHand(17);
    }

    @Test
    void goodsThatADeliveryHasReplacedDrawNoUnlocatedStock() {
        sellUnlocatedStockInHand();

        postTea(1, "/v1/deliveries", 20);

        assertOnHand(17);
    }

    private void sellUnlocatedStockInHand() {
        importRow("products", Map.of("sku", "tea", "name", "Tea", "unit", "each", "stock", 10));
        simulator.runFor(UPLOAD_TIME_MS);
        postTea(1, "/v1/deliveries", 5);
        postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 5)), "order", true));
        postTea(1, "/v1/counts", 2);
        simulator.runFor(SETTLE_TIME_MS);

        SimulatedNetwork.Cut cut = cutOffStore(2);
        postOperation(
                2, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 10)), "goods_in_hand", true));
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void assertOnHand(long expected) {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(readTea("on_hand")).isEqualTo(expected);
    }
}
