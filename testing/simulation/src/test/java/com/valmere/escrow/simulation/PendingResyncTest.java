package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which requests and decisions wait for the resync after a restore or a move of the hubs. */
class PendingResyncTest extends SalvageFixture {
    private Map<NodeId, SimulatedDisk> backups;

    @BeforeEach
    void backUpHubs() {
        backups = createBackups(listHubNodes());
    }

    @ParameterizedTest
    @CsvSource({"false, 409", "true, 201"})
    void refusedAdjustmentIsFinalUnlessAnOpenedStoreWasLost(boolean isRestored, int expectedStatus) throws IOException {
        restoreHubs();
        salvage.restartStores(STORES, List.of());
        callHub("PUT", "/v1/stores/4?restored=" + isRestored, null);
        assertThat(adjustApples("removal", -9_001)).isEqualTo(409);

        adjustItem("shipment");

        assertThat(adjustApples("removal", -9_001)).isEqualTo(expectedStatus);
    }

    private int adjustApples(String idempotencyKey, long quantity) {
        return client.awaitAnswer(new Request(
                        HUB_NODES,
                        "POST",
                        "/v1/items/apple/adjustments",
                        Map.of("Idempotency-Key", idempotencyKey),
                        Map.of("quantity", quantity, "reason", "count")))
                .status();
    }

    private void restoreHubs() throws IOException {
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }
}
