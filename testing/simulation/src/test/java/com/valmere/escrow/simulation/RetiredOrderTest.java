package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.block.ReportHashes;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The steps of {@code store retire --lost} for a store with an open order. */
class RetiredOrderTest extends OrderFixture {
    @Test
    void theOrdersOfALostStoreAreVoided() {
        placeOrder(2);
        simulator.runFor(SETTLE_TIME_MS);

        retireLostStore(List.of());

        assertSold(0);
    }

    @Test
    void aFoundPickupSellsTheVoidedOrderOnce() {
        Map<String, ?> order = placeOrder(2);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        pickUpOrder(order, 1);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        retireLostStore(List.of());
        assertSold(0);

        retireLostStore(logs);

        assertSold(1);
    }

    @Test
    void anOrderWhoseVoidMayBeInASealedGapIsNotVoidedAgain() {
        voidOrderInSealedGap(true);

        assertThat(readSold()).isZero();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void anOrderThatPrecedesASealedGapIsVoided() {
        voidOrderInSealedGap(false);

        assertThat(readSold()).isZero();
    }

    private void voidOrderInSealedGap(boolean isVoided) {
        Map<String, ?> order = placeOrder(2);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        if (isVoided) {
            voidOrder(order);
        }
        for (int index = 0; index <= ReportHashes.MAX_REPORT_HASH_COUNT; index++) {
            acceptWrite("/v1/deliveries", createFields(1));
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();
        retireLostStore(List.of());
    }

    private void retireLostStore(List<StoppedLog> logs) {
        STORE_NODES.forEach(this::destroyNode);
        salvage.mergeStoppedStores(List.of(1), logs);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.endHistories(List.of(1));
    }

    private void assertSold(long expectedSold) {
        assertThat(readSold()).isEqualTo(expectedSold);
        assertCleanAudit();
    }

    private long readSold() {
        return callHub("GET", "/v1/items/" + SKU, null).required("sold").asLong();
    }
}
