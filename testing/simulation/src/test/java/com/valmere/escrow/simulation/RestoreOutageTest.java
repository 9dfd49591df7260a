package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Store 1 has applied directives that the hubs' backup lacks, and records operations while the hubs are lost. */
class RestoreOutageTest extends SalvageFixture {
    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Test
    void storeSellsItsWholeSliceUntilTheResync() throws IOException {
        callHub("PUT", "/v1/items/milk", Map.of("name", "Milk"));
        simulator.runFor(UPLOAD_TIME_MS);
        restoreHubsAfter(() -> postOperation(1, "/v1/deliveries", createMilkLines(100)));

        for (int saleCount = 0; saleCount < 30; saleCount++) {
            assertThat(client.awaitAnswer(createWrite(1, "/v1/sales", createMilkLines(3)))
                            .status())
                    .isEqualTo(201);
            simulator.runFor(250);
        }

        salvage.restartStores(STORES, List.of());
        assertThat(callHub("GET", "/v1/items/milk", null).get("sold").asLong()).isEqualTo(90);
    }

    /** The history does not show that the store never released the charge, so it is in doubt. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeThatWasQueuedDuringTheOutageRuns() throws IOException {
        restoreHubsAfter(() -> client.await(createCharge(10)));

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    /** The disks that survive are like those of the previous test, but the lost ledger has sent the charge. */
    @Test
    void chargeInTheQueueOfARolledBackStoreIsNotSentAgain() throws IOException {
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listHubNodes());
        sellItems(1, 4_000);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createCharge(10));
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        backups.putAll(hubBackups);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isOne();
        restoreBackups(
                backups.keySet().stream()
                        .sorted(Comparator.comparing(NodeId::toString))
                        .toList(),
                backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    /** No disk has the first request, so the retry cannot be told from a new charge. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeRetriedAfterARollbackAndARestoreRunsOnce() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        Request charge = createCharge(10);
        client.await(charge);
        simulator.runFor(SETTLE_TIME_MS);
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        client.awaitAnswer(charge);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void auditPassesAfterARestoreAcrossAPrune() throws IOException {
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);

        restoreAcrossPrune(() -> {});

        assertCleanAudit();
    }

    @Test
    void historyIsDeletedSevenDaysAfterEveryShardHasItsCheckpoint() throws IOException {
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);
        restoreAcrossPrune(() -> {});

        // Shard 2 gets its first checkpoint in the first run.
        assertThat(pruneAfterDays(7, 8)).isZero();
        assertThat(pruneAfterDays(6, 9)).isZero();
        assertThat(pruneAfterDays(1, 10)).isPositive();
        assertCleanAudit();
    }

    /** Returns the {@code pruned_through} of store 1. */
    private long pruneAfterDays(int dayCount, int retentionDays) {
        shiftWallClocks(cluster.getNodeIds(), dayCount);
        saveCheckpoint(retentionDays, "");
        simulator.runFor(COMPACTION_TIME_MS);
        return callHub("GET", "/v1/stores/1/operations", null)
                .get("pruned_through")
                .asLong();
    }

    @Test
    void prunedSaleReachesAShardWhoseBackupPrecedesItsMerge() throws IOException {
        restoreAcrossMergeAndPrune("");

        assertThat(callHub("GET", "/v1/items", null).findValuesAsString("sold")).containsOnly("4005");
        salvage.requireVerifiedLogs();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void saleDeletedWithoutADelayReachesAShardWhoseBackupPrecedesItsMerge() throws IOException {
        restoreAcrossMergeAndPrune("&deletion_delay_days=0");

        assertThat(callHub("GET", "/v1/items", null).findValuesAsString("sold")).containsOnly("4005");
    }

    @Test
    void resyncFailsIfARestoredShardLacksADeletedSale() throws IOException {
        restoreAcrossMergeAndPrune("&deletion_delay_days=0");

        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("the stores [1] have positions");
    }

    @Test
    void rowOfZeroClearsTheRecordOfALostStore() {
        clearRecordOfLostStore();

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void diskThatIsMergedAfterARowOfZeroKeepsTheBalance() {
        salvage.rebuildStores(List.of(1), clearRecordOfLostStore());
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    @Test
    void repeatedRowOfZeroAppliesToAnUnreachableOpenStore() throws IOException {
        deliverTeaToTwoStores();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        importRowOfZero();
        postTea(1, "/v1/deliveries", 30);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        restoreAndRepeatRowOfZero(backups);
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(80);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rowOfZeroThatIsRepeatedBeforeALostRetirementKeepsTheBalance() throws IOException {
        deliverTeaToTwoStores();
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        postTea(1, "/v1/sales", 10);
        callHub("POST", "/v1/stores/1/retire", Map.of());
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        importRowOfZero();
        restoreAndRepeatRowOfZero(backups);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), logs);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(50);
    }

    /** Resyncs all stores except store 1. */
    private void restoreAndRepeatRowOfZero(Map<NodeId, SimulatedDisk> backups) throws IOException {
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.recoverImportDependencies(List.of(2, 3));
        importRowOfZero();
        salvage.restartStores(List.of(2, 3), List.of());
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
        importRowOfZero();
        return logs;
    }

    private void deliverTeaToTwoStores() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);
        for (int store : List.of(1, 2)) {
            postTea(store, "/v1/deliveries", 50);
        }
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void postTea(int store, String path, long quantity) {
        postOperation(store, path, Map.of("lines", List.of(Map.of("sku", "tea", "quantity", quantity))));
    }

    private void importRowOfZero() {
        callHub("POST", "/v1/imports/stock", Map.of("rows", List.of(Map.of("store", 1, "sku", "tea", "stock", 0))));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void restoreAcrossMergeAndPrune(String querySuffix) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);

        restoreAcrossPrune(() -> {
            cut.heal();
            simulator.runFor(COMPACTION_TIME_MS);
            assertThat(saveCheckpoint(8, querySuffix)).isOne();
            simulator.runFor(SETTLE_TIME_MS);
            // The backup lacks this borrow's directive, so the store cannot report the first sale again.
            sellItems(1, 4_000);
        });
    }

    /** Restores shard 2 from before {@code afterBackup} and a prune, and shard 1 from after them. Then resyncs the stores. */
    private void restoreAcrossPrune(Runnable afterBackup) throws IOException {
        shiftWallClocks(cluster.getNodeIds(), 10);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        afterBackup.run();
        simulator.runFor(COMPACTION_TIME_MS);
        saveCheckpoint(7, "");
        simulator.runFor(COMPACTION_TIME_MS);
        backups.putAll(createBackups(HUB_NODES.getFirst().getGroupMembers()));
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void restoreHubsAfter(Runnable outage) throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        sellItems(1, 4_000);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        outage.run();
        restoreBackups(listHubNodes(), backups);
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    private static Map<String, ?> createMilkLines(int quantity) {
        return Map.of("lines", List.of(Map.of("sku", "milk", "quantity", quantity)));
    }
}
