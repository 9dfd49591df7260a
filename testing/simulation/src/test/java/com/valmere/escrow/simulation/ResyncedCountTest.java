package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** A restore and a resync leave the balances that counts had led to. Each item has another order of the stores' roles. */
class ResyncedCountTest extends SalvageFixture {
    private static final List<String> SKUS = List.of("tea", "milk");

    @ParameterizedTest
    @CsvSource({"true, 14, 24", "false, 14, 18", "true, 4, 12", "true, 0, 4", "false, 0, 4"})
    void aCountAfterAnOverrunKeepsItsEffect(boolean isCountedInCut, long countedStock, long expectedOnHand)
            throws IOException {
        createItems();
        postLine(1, "/v1/deliveries", "tea", 18);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postLine(1, "/v1/sales", "tea", 24);
        if (isCountedInCut) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        if (!isCountedInCut) {
            postLine(1, "/v1/counts", "tea", countedStock);
        }
        postLine(1, "/v1/deliveries", "tea", 10);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(expectedOnHand);

        assertResyncKeepsBalances(backups);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/deliveries", "/v1/counts"})
    void aCountOfANegativeRecordKeepsItsGain(String stockingPath) throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (int seller = 1; seller <= 2; seller++) {
            String sku = SKUS.get(seller - 1);
            postLine(3 - seller, stockingPath, sku, 100);
            postLine(seller, "/v1/sales", sku, 30);
            postLine(seller, "/v1/counts", sku, 0);
        }

        assertResyncKeepsBalances(backups);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aLossThatStoppedAtZeroCausesNoOverrun() throws IOException {
        createItems();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        for (int seller = 1; seller <= 2; seller++) {
            String sku = SKUS.get(seller - 1);
            postLine(3 - seller, "/v1/deliveries", sku, 10);
            postLine(seller, "/v1/sales", sku, 7);
            postLine(3 - seller, "/v1/counts", sku, 0);
        }

        assertResyncKeepsBalances(backups);
    }

    private void assertResyncKeepsBalances(Map<NodeId, SimulatedDisk> backups) throws IOException {
        List<List<Long>> expectedBalances = listBalances();
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listBalances()).as("on_hand, debt and unlocated").isEqualTo(expectedBalances);
    }

    private List<List<Long>> listBalances() {
        return SKUS.stream()
                .map(sku -> {
                    JsonNode item = callHub("GET", "/v1/items/" + sku, null);
                    return List.of(
                            item.get("on_hand").asLong(),
                            item.get("debt").asLong(),
                            item.get("unlocated").asLong());
                })
                .toList();
    }

    private void createItems() {
        SKUS.forEach(sku -> callHub("PUT", "/v1/items/" + sku, Map.of("name", sku)));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private void postLine(int store, String path, String sku, long quantity) {
        postOperation(store, path, Map.of("lines", List.of(Map.of("sku", sku, "quantity", quantity))));
        simulator.runFor(UPLOAD_TIME_MS);
    }
}
