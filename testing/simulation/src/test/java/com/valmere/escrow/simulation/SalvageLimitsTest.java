package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Salvage;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Salvaged counts, later voids and forced retirements. */
class SalvageLimitsTest extends SalvageFixture {
    @Test
    void salvageOfTheLatestCountDeductsALossOnce() throws IOException {
        postLine("/v1/counts", "apple", 100);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = new ArrayList<>(recordAbandonedBranch(() -> postLine("/v1/sales", "apple", 30)));
        // A count within an hour would be a correction of the previous one.
        shiftWallClocks(cluster.getNodeIds(), 1);
        simulator.runFor(SETTLE_TIME_MS);
        postLine("/v1/counts", "apple", 70);
        simulator.runFor(SETTLE_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 1);
        logs.addAll(recordAbandonedBranch(() -> postLine("/v1/counts", "apple", 70)));
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/apple", null);
        assertThat(List.of(item.get("on_hand").asLong(), item.get("unlocated").asLong()))
                .containsExactly(8_970L, 8_900L);
    }

    @Test
    void salvagedCountThatPrecededAMergedDeliveryIsNoLoss() throws IOException {
        postLine("/v1/counts", "apple", 100);
        postLine("/v1/sales", "apple", 1);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = new ArrayList<>(recordAbandonedBranch(() -> {
            postLine("/v1/counts", "apple", 99);
            postLine("/v1/sales", "apple", 1);
        }));
        postLine("/v1/deliveries", "apple", 60);
        simulator.runFor(SETTLE_TIME_MS);
        logs.addAll(recordAbandonedBranch(() -> postLine("/v1/counts", "apple", 158)));
        simulator.runFor(SETTLE_TIME_MS);

        salvage.restartStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        JsonNode item = callHub("GET", "/v1/items/apple", null);
        assertThat(List.of(item.get("on_hand").asLong(), item.get("unlocated").asLong()))
                .containsExactly(9_058L, 8_900L);
    }

    @Test
    @WithoutRepository
    void saleIsVoidableAfterAnInterruptedResync() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        sellItems(1, 1);
        salvageStore();
        sellItems(1, 10);
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        Salvage interruptedSalvage = new Salvage(new SimulatedAccess(simulator), STEP_TIMEOUT, line -> {
            if (line.startsWith("Restarting the stores")) {
                throw new CancellationException();
            }
        });
        assertThatThrownBy(() -> interruptedSalvage.restartStores(STORES, List.of()))
                .isInstanceOf(CancellationException.class);
        salvage.restartStores(STORES, List.of());

        Request voidRequest = createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 2)));

        assertThat(client.awaitAnswer(voidRequest).status()).isEqualTo(201);
    }

    @Test
    void retirementOfALostStoreNamesItsPendingLines() {
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine("/v1/deliveries", "oolong", 8);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));

        salvage.rebuildStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(List.of(progressLines, listFindings(), listDiscrepancies(), runAudit("")))
                .asString()
                .contains("oolong");
    }

    @Test
    void auditNamesAStoreThatWasRetiredByForce() {
        cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        sellItems(1, 1);

        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(runAudit("").toString()).containsPattern("store 1\\b|stores\":\\[1]");
    }

    private void postLine(String path, String sku, long quantity) {
        postOperation(1, path, Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
    }
}
