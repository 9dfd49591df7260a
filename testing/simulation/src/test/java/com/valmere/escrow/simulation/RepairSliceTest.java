package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.NodeAccess.Response;
import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No step of a repair lets store 2 spend what store 1 has spent, or may still spend. */
class RepairSliceTest extends SalvageFixture {
    private static final int STOCK = 100;
    private static final Map<String, ?> ALL_STOCK = Map.of("lines", List.of(Map.of("sku", "tv", "quantity", STOCK)));

    @BeforeEach
    void createItem() {
        callHub("PUT", "/v1/items/tv", Map.of("name", "TV", "oversell_limit", 0));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    @Test
    void fenceKeepsTheSlicesOfAStoreThatStillSells() {
        postOperation(1, "/v1/deliveries", ALL_STOCK);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();

        callHub("POST", "/internal/stores/1/fence", null);

        assertThat(sellAllStock(2)).isEqualTo(409);
        assertThat(sellAllStock(1)).isEqualTo(201);
        cut.heal();
        salvageStore();
        assertThat(callHub("GET", "/v1/items/tv", null).get("debt").asLong()).isZero();
    }

    @Test
    void rebuildKeepsTheSlicesUntilTheLogsAreMerged() {
        String code = issueCard(1, 500);
        postOperation(1, "/v1/deliveries", ALL_STOCK);
        assertThat(payByCard(1, code, 1)).isEqualTo(201);
        simulator.runFor(UPLOAD_TIME_MS);
        cutStore();
        assertThat(payByCard(1, code, 499)).isEqualTo(201);
        assertThat(sellAllStock(1)).isEqualTo(201);

        rebuildWithCheck(() -> {
            assertThat(payByCard(2, code, 499)).isEqualTo(409);
            assertThat(sellAllStock(2)).isEqualTo(409);
        });
    }

    @Test
    void rebuildKeepsAnUnreportedDeliveryUntilTheLogsAreMerged() {
        blockReports();
        postOperation(1, "/v1/deliveries", ALL_STOCK);
        simulator.runFor(UPLOAD_TIME_MS);

        cutStore();
        assertThat(sellAllStock(1)).isEqualTo(201);

        rebuildWithCheck(() -> assertThat(sellAllStock(2)).isEqualTo(409));
    }

    @Test
    void closingStoreKeepsItsSlicesUntilItsLogsAreMerged() {
        postOperation(1, "/v1/deliveries", ALL_STOCK);
        simulator.runFor(UPLOAD_TIME_MS);
        cutStore();
        assertThat(sellAllStock(1)).isEqualTo(201);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", false));

        salvage.mergeStoppedStores(List.of(1), copyLogs());
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));

        assertThat(sellAllStock(2)).isEqualTo(409);
        salvage.endHistories(List.of(1));
        assertThat(callHub("GET", "/v1/items/tv", null).get("sold").asLong()).isEqualTo(STOCK);
        assertCleanAudit();
    }

    @Test
    void rebuildReturnsTheUnspentSlices() throws IOException {
        String code = issueCard(1, 500);
        postOperation(1, "/v1/deliveries", ALL_STOCK);
        simulator.runFor(UPLOAD_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);

        salvage.rebuildStores(List.of(1), List.of());

        assertThat(payByCard(2, code, 500)).isEqualTo(201);
        assertThat(sellAllStock(2)).isEqualTo(201);
    }

    /** Rebuilds store 1 from its disks, and runs {@code check} after each step. */
    private void rebuildWithCheck(Runnable check) {
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        SimulatedAccess access = new SimulatedAccess(simulator) {
            @Override
            public Response sendRequest(NodeId node, String method, String target, Object body, Duration timeout)
                    throws IOException {
                Response response = super.sendRequest(node, method, target, body, timeout);
                if (method.equals("POST") && response.status() == 200) {
                    check.run();
                }
                return response;
            }
        };
        new Salvage(access, STEP_TIMEOUT, progressLines::add).rebuildStores(List.of(1), logs);
    }

    private int sellAllStock(int store) {
        return client.awaitAnswer(createWrite(store, "/v1/sales", ALL_STOCK)).status();
    }
}
