package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Skus;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The archive of store 1 names an item that neither its restored shard nor a running store knows. */
class LostItemSalvageTest extends SalvageFixture {
    private static final int HOME_SHARD = Keys.getHomeShard(1, SHARD_COUNT);
    private static final String SKU = IntStream.range(0, 100)
            .mapToObj(index -> "tea-" + index)
            .filter(sku -> Skus.getShard(sku, SHARD_COUNT) != HOME_SHARD)
            .findFirst()
            .orElseThrow();

    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void foundLogSuppliesTheItemToASalvage() throws IOException {
        List<StoppedLog> logs = loseDeliveredItem();

        salvage.restartStores(STORES, logs);

        assertDeliveryMerged();
    }

    @Test
    void foundLogSuppliesTheItemToARebuild() throws IOException {
        List<StoppedLog> logs = loseDeliveredItem();

        rebuildStore(logs);

        assertDeliveryMerged();
    }

    @Test
    void salvageWithoutALogFailsBeforeTheFenceUntilTheOperatorNamesTheItem() throws IOException {
        loseDeliveredItem();

        assertThatThrownBy(() -> salvage.restartStores(STORES, List.of()))
                .hasMessageContaining("shard 2 has lost at least 1 items that the history of store 1 names");
        sellItems(2, 1);

        salvage.setLostSkus(List.of("apple", SKU, SKU));
        salvage.restartStores(STORES, List.of());

        assertDeliveryMerged();
    }

    /** Restores every node but those of the home shard, and returns the lost logs of store 1. */
    private List<StoppedLog> loseDeliveredItem() throws IOException {
        List<NodeId> nodes = cluster.getNodeIds().stream()
                .filter(node -> node.role() == NodeId.Role.STORE || node.group() != HOME_SHARD)
                .toList();
        Map<NodeId, SimulatedDisk> backups = createBackups(nodes);
        callHub("PUT", "/v1/items/" + SKU, Map.of("name", "Tea"));
        simulator.runFor(UPLOAD_TIME_MS);
        postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", SKU, "quantity", 7))));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(nodes, backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        return logs;
    }

    private void assertDeliveryMerged() {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/items/" + SKU, null).get("on_hand").asLong())
                .isEqualTo(7);
        assertCleanAudit();
    }
}
