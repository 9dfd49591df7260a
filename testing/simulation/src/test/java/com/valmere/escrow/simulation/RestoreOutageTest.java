package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Store 1 records operations while the hubs are lost, and the supplier cannot deduplicate. */
class RestoreOutageTest extends RestoreFixture {
    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Test
    void storeSellsItsWholeSliceThroughARestore() throws IOException {
        createTea();
        restoreHubsAfter(() -> postTea(1, "/v1/deliveries", 100));

        for (int saleCount = 0; saleCount < 30; saleCount++) {
            Map<String, ?> sale = Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 3)));
            assertThat(client.awaitAnswer(createWrite(1, "/v1/sales", sale)).status())
                    .isEqualTo(201);
            simulator.runFor(250);
        }
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("sold").asLong()).isEqualTo(90);
    }

    @Test
    void chargeThatWasQueuedDuringTheOutageRuns() throws IOException {
        restoreHubsAfter(() -> client.await(createCharge(10)));
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void chargeInTheQueueOfARolledBackStoreIsNotSentAgain() throws IOException {
        sellItems(1, 4_000);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createCharge(10));
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isOne();

        rollBackStoreAndRestoreHubs(backups);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void chargeRetriedAfterARollbackAndARestoreRunsOnce() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        Request charge = createCharge(10);
        client.await(charge);
        simulator.runFor(SETTLE_TIME_MS);
        rollBackStoreAndRestoreHubs(backups);

        client.awaitAnswer(charge);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void chargeWhoseRequestHasJustLeftIsNotSentAgain() throws IOException {
        client.await(createCharge(10));
        simulator.runUntil(() -> supplierRequestCount > 0);

        restoreHubs();

        assertThat(supplierRequestCount).isOne();
    }

    /** The store was cut off for longer than the retention period, so its sale is pruned as soon as it is merged. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5_000, 140_000})
    void prunedSaleIsInTheRestoredBalances(int restoreDelayMs) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        cut.heal();
        simulator.runFor(COMPACTION_TIME_MS);
        assertThat(pruneHistory(8)).isOne();
        sellItems(1, 4_000);
        simulator.runFor(restoreDelayMs);

        restoreHubs();

        assertThat(callHub("GET", "/v1/items", null).findValuesAsString("sold")).containsOnly("4005");
        assertThat(callHub("GET", "/v1/stores/1/operations", null)
                        .get("pruned_through")
                        .asLong())
                .isPositive();
        assertCleanAudit();
    }

    @Test
    void rowOfZeroClearsTheRecordOfALostStore() {
        clearRecordOfLostStore();

        assertThat(getTeaOnHand()).isEqualTo(50);
    }

    @Test
    void diskThatIsMergedAfterARowOfZeroKeepsTheBalance() {
        salvage.rebuildStores(List.of(1), clearRecordOfLostStore());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(50);
    }

    @Test
    void repeatedRowOfZeroAppliesToAnUnreachableOpenStore() throws IOException {
        deliverTeaToTwoStores();
        importTeaStock(0);
        postTea(1, "/v1/deliveries", 30);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());

        restoreHubs();
        importTeaStock(0);
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(80);
    }

    @Test
    void rowOfZeroThatIsRepeatedBeforeALostRetirementKeepsTheBalance() throws IOException {
        deliverTeaToTwoStores();
        postTea(1, "/v1/sales", 10);
        callHub("POST", "/v1/stores/1/retire", Map.of());
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        importTeaStock(0);

        restoreHubs();
        importTeaStock(0);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(getTeaOnHand()).isEqualTo(50);
    }

    /** Returns the logs of store 1, which have an unmerged sale. Store 2 keeps 50 units. */
    private List<StoppedLog> clearRecordOfLostStore() {
        deliverTeaToTwoStores();
        cutStore();
        postTea(1, "/v1/sales", 10);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), List.of());
        importTeaStock(0);
        simulator.runFor(SETTLE_TIME_MS);
        return logs;
    }

    private void deliverTeaToTwoStores() {
        createTea();
        postTea(1, "/v1/deliveries", 50);
        postTea(2, "/v1/deliveries", 50);
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void rollBackStoreAndRestoreHubs(Map<NodeId, SimulatedDisk> storeBackups) throws IOException {
        HostSteps.destroyHubs(simulator, cluster);
        restoreBackups(STORE_NODES, storeBackups);
        restoreHubs();
        salvageStore();
    }

    /** The hubs lose the grant of the store's last borrow. */
    private void restoreHubsAfter(Runnable outage) throws IOException {
        sellItems(1, 4_000);
        HostSteps.destroyHubs(simulator, cluster);
        simulator.runFor(SETTLE_TIME_MS);
        outage.run();
        HostSteps.restoreHubs(simulator, cluster);
    }
}
