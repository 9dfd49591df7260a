package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores from copies of the hubs' disks. The supplier cannot deduplicate. */
class RestoreFromCopyTest extends RestoreFixture {
    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Override
    boolean hasRepository() {
        return false;
    }

    @Test
    void logWithAnItemThatNoNodeKnowsIsSalvaged() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        // The log has no operation on these items, but they precede tea in its shard's catalog.
        IntStream.range(0, 8).forEach(index -> callHub("PUT", "/v1/items/unsold-" + index, Map.of("name", "Unsold")));
        createTea();
        postTea(1, "/v1/deliveries", 7);
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThatCode(() -> salvage.restartStores(STORES, logs)).doesNotThrowAnyException();

        simulator.runFor(SETTLE_TIME_MS);
        assertThat(getTeaOnHand()).isEqualTo(7);
        assertCleanAudit();
    }

    @Test
    void lostStoreIsRebuiltFromADiskWithAnItemThatNoNodeKnows() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        createTea();
        postTea(1, "/v1/deliveries", 7);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(2 * SETTLE_TIME_MS);

        rebuildStore(logs);

        assertThat(getTeaOnHand()).isEqualTo(7);
        assertCleanAudit();
    }

    @Test
    void auditPassesAfterARestoreAcrossAPrune() throws IOException {
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);

        restoreAcrossPrune(() -> {});

        assertCleanAudit();
    }

    @Test
    void prunedSaleReachesAShardWhoseCopyPrecedesItsMerge() throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        sellItems(1, 5);
        simulator.runFor(SETTLE_TIME_MS);

        restoreAcrossPrune(() -> {
            cut.heal();
            simulator.runFor(COMPACTION_TIME_MS);
            assertThat(saveCheckpoint(8, "")).isOne();
            simulator.runFor(SETTLE_TIME_MS);
            sellItems(1, 4_000);
        });

        assertBalances(4_005);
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

    /** No disk has the first request, so the retry cannot be told from a new charge. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeRetriedAfterARollbackAndARestoreFromACopyRunsOnce() throws IOException {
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

    /** Returns the {@code pruned_through} of store 1. */
    private long pruneAfterDays(int dayCount, int retentionDays) {
        shiftWallClocks(cluster.getNodeIds(), dayCount);
        saveCheckpoint(retentionDays, "");
        simulator.runFor(COMPACTION_TIME_MS);
        return callHub("GET", "/v1/stores/1/operations", null)
                .get("pruned_through")
                .asLong();
    }

    /** Restores shard 2 from before {@code afterCopy} and a prune, and shard 1 from after them. */
    private void restoreAcrossPrune(Runnable afterCopy) throws IOException {
        shiftWallClocks(cluster.getNodeIds(), 10);
        Map<NodeId, SimulatedDisk> backups = createBackups(listHubNodes());
        afterCopy.run();
        simulator.runFor(COMPACTION_TIME_MS);
        saveCheckpoint(7, "");
        simulator.runFor(COMPACTION_TIME_MS);
        backups.putAll(createBackups(HUB_NODES.getFirst().getGroupMembers()));
        restoreBackups(listHubNodes(), backups);
        simulator.runFor(2 * SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());
        simulator.runFor(SETTLE_TIME_MS);
    }
}
