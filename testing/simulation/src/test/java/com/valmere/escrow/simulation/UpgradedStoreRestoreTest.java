package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The stores start at format version 3, which has no reset, and are upgraded after the backup of the hubs. */
class UpgradedStoreRestoreTest extends ResetFixture {
    private boolean isUpgraded;

    @Override
    boolean hasRepository() {
        return false;
    }

    @Override
    Replica.Factory createReplicaFactory(NodeContext context) {
        Replica.Factory factory = super.createReplicaFactory(context);
        return isUpgraded ? factory : EarlierStores.limitFactory(factory, context, FormatVersion.V3);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void repeatedStockImportIncludesTheOperationsOfVersion3Once(int restoreCount) throws IOException {
        List<Map<NodeId, SimulatedDisk>> backupCopies = Stream.generate(() -> createBackups(listHubNodes()))
                .limit(restoreCount)
                .toList();
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "apple", "quantity", 50))));
        postOperation(1, "/v1/sales", Map.of("lines", List.of(Map.of("sku", "bread", "quantity", 30))));
        upgradeStores();
        assertThat(readBalanceAndUnlocated("apple")).containsExactly(9_050L, 9_000L);
        importStock();
        for (Map<NodeId, SimulatedDisk> backups : backupCopies) {
            restoreBackups(listHubNodes(), backups);
            simulator.runFor(2 * SETTLE_TIME_MS);

            importStock();
            finishRestore();

            assertThat(readBalanceAndUnlocated("apple")).containsExactly(9_050L, 0L);
            assertThat(readBalanceAndUnlocated("bread")).containsExactly(8_970L, 0L);
            assertCleanAudit();
        }
    }

    @Test
    void storeAtVersion3SellsThroughTwoRestoresAndResetsAfterItsUpgrade() throws IOException {
        Map<NodeId, SimulatedDisk> firstBackups = createBackups(listHubNodes());
        Map<NodeId, SimulatedDisk> secondBackups = createBackups(listHubNodes());
        sellAndRestoreHubs(firstBackups);
        sellAndRestoreHubs(secondBackups);
        for (int i = 0; i < 10; i++) {
            assertThat(client.await(createSale(1)).required("mode").asString()).isEqualTo("partitioned");
            simulator.runFor(700);
        }

        upgradeStores();

        assertAllConnected();
        finishRestore();
        assertRecovered(12);
    }

    @Test
    void rolledBackStoreAtVersion3IsSalvagedAfterItsUpgrade() throws IOException {
        forkStore(() -> client.await(createSale(1)), () -> client.await(createSale(1)));
        assertThatThrownBy(() -> salvage.restartStores(STORES, List.of())).hasMessageContaining("format version");

        upgradeStores();
        salvage.restartStores(STORES, List.of());

        assertRecovered(2);
    }

    private void sellAndRestoreHubs(Map<NodeId, SimulatedDisk> backups) throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
    }

    private void upgradeStores() {
        isUpgraded = true;
        STORES.forEach(this::restartStore);
    }

    private void importStock() {
        callHub(
                "POST",
                "/v1/imports/stock",
                Map.of(
                        "rows",
                        List.of(
                                Map.of("store", 1, "sku", "apple", "stock", 9_050),
                                Map.of("store", 1, "sku", "bread", "stock", 8_970))));
        simulator.runFor(UPLOAD_TIME_MS);
    }

    private List<Long> readBalanceAndUnlocated(String sku) {
        JsonNode item = callHub("GET", "/v1/items/" + sku, null);
        return List.of(
                item.required("on_hand").asLong(), item.required("unlocated").asLong());
    }
}
