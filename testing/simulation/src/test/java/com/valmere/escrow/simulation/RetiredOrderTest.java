package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The steps of {@code store retire --lost} for a store with an open order. */
class RetiredOrderTest extends OrderFixture {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void theOrdersOfALostStoreAreVoided() {
        placeOrder(2);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);

        salvage.mergeStoppedStores(List.of(1), List.of());
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.endHistories(List.of(1));

        assertThat(callHub("GET", "/v1/items/" + SKU, null).required("sold").asLong())
                .isZero();
    }
}
