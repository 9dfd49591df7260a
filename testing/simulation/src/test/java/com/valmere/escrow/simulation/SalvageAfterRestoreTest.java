package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A salvage at hubs that have lost part of their own state. The supplier cannot deduplicate. */
class SalvageAfterRestoreTest extends SalvageFixture {
    private static final int SALE_COUNT_ABOVE_ONE_PAGE = 2_100;
    private static final long UNAVAILABLE_QUANTITY = 1_000_000;

    @Override
    long getDeduplicationWindowMs() {
        return 0;
    }

    @Test
    void chargeOnADiskThatIsFoundAfterTheResyncIsNotSentAgain() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        client.await(createCharge(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), backups);
        simulator.runFor(SETTLE_TIME_MS);
        salvage.restartStores(STORES, List.of());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(0);
        assertThat(callHub("GET", "/v1/external-actions", null).findValuesAsString("state"))
                .containsExactly("in_doubt");
        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void auditFailsWhileTwoHubsHaveDifferentBranchesOfAStore() throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        client.await(createSale(1));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(listOtherHubNodes());
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listFirstHubNodes());
        restoreBackups(STORE_NODES, backups);
        client.await(createSale(10));
        simulator.runFor(4 * SETTLE_TIME_MS);
        archiveFilter.heal();
        reportFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).contains("store 1 has different branches in the hubs' archives");

        runAudit("?book_gaps=1");
        assertThat(runAudit("").findValuesAsString("difference_count")).anyMatch(count -> !count.equals("0"));

        salvageStore();
        assertRecovered(11);
    }

    @Test
    void saleOfAnotherBranchInPrunedHistoryFailsTheCommand() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        SimulatedNetwork.Cut cut = cutStore();
        client.await(createSale(1));
        List<StoppedLog> logs = copyLogs();
        restoreBackups(STORE_NODES, backups);
        cut.heal();
        client.await(createSale(10));
        simulator.runFor(SETTLE_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(7)).isOne();
        simulator.runFor(COMPACTION_TIME_MS);

        salvage.restartStores(List.of(1), logs);

        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("pruned past operations of store-1-");
    }

    @Test
    void archiveThatIsOlderThanTheLedgerRegainsEveryPageOfAnEarlierGeneration() throws IOException {
        for (int i = 0; i < SALE_COUNT_ABOVE_ONE_PAGE; i++) {
            client.await(createSale(1));
        }
        salvageStore();
        deleteArchives(listHubNodes());

        salvageStore();

        assertRecovered(SALE_COUNT_ABOVE_ONE_PAGE);
    }

    @Test
    void saleThatARebuildMergedFromTheArchiveCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut filter = blockReports();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        filter.heal();
        rebuildStore(List.of());
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void oldCopyWithASaleAtThePositionOfAnArchivedRefusalIsDetected() throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        forkStore(this::recordRefusal, () -> {
            client.await(createSale(1));
            client.await(createSale(10));
        });
        reportFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).containsExactly("store 1 runs from an old copy of its disks");

        salvageStore();

        assertRecovered(11);
    }

    @Test
    void hubThatJoinedTwoBranchesIsAFindingUntilItIsSalvaged() throws IOException {
        joinBranchesAtFirstHub().heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).containsExactly("store 1 has different branches in the hubs' archives");

        salvageStore();

        assertRecovered(11);
    }

    @Test
    void unreportedSaleThatTheArchiveSkippedIsNotSubtractedBeforeItsSalvage() throws IOException {
        client.await(createSale(100));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut reportFilter = joinBranchesAtFirstHub();
        List<StoppedLog> logs = copyLogs();
        reportFilter.heal();

        rebuildStore(logs);

        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(111);
    }

    @Test
    void backupsFromBothSidesOfARestoreAndSalvageAreAFindingUntilTheResync() throws IOException {
        Map<NodeId, SimulatedDisk> initialBackups = createBackups(listHubNodes());
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        Map<NodeId, SimulatedDisk> mixedBackups = createBackups(listFirstHubNodes());
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        restoreBackups(listHubNodes(), initialBackups);
        rebuildStore(logs);
        salvage.restartStores(STORES, List.of());
        mixedBackups.putAll(createBackups(listOtherHubNodes()));
        restoreBackups(listHubNodes(), mixedBackups);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).containsExactly("store 1 has different branches in the hubs' archives");
        runAudit("?book_gaps=1");
        assertThat(runAudit("").findValuesAsString("difference_count")).doesNotContain("0");

        salvage.restartStores(STORES, List.of());

        assertRecovered(1);
    }

    @Test
    void salvagedSaleCountsOnceAfterTheArchiveLosesIt() throws IOException {
        List<StoppedLog> logs = salvageSaleAndDeleteArchives();

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void gapIsBookedAgainWhenTheHistoryRegainsASalvagedSale() throws IOException {
        client.await(createSale(100));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = salvageSaleAndDeleteArchives();
        salvageStore();
        runAudit("?book_gaps=1");

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertRecovered(111);
    }

    @Test
    void saleOfARetiredStoreThatWasMergedFromTheArchiveCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        blockReports();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        callHub("POST", "/v1/stores/1/retire", Map.of("force", true));
        salvage.rebuildStores(List.of(1), List.of());
        deleteArchives(listHubNodes());

        salvage.rebuildStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void saleBeforeACorrectedGapCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        archiveFilter.heal();
        rebuildStore(logs);
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), logs);

        assertRecovered(11);
    }

    @Test
    void saleOfAShorterLogCountsOnceAfterTheArchiveLosesIt() throws IOException {
        client.await(createSale(1));
        List<StoppedLog> shorterLogs = copyLogs();
        client.await(createSale(10));
        simulator.runFor(UPLOAD_TIME_MS);
        List<StoppedLog> completeLogs = copyLogs();
        rebuildStore(List.of());
        deleteArchives(listHubNodes());

        salvage.restartStores(List.of(1), shorterLogs);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(11);
        salvage.restartStores(List.of(1), completeLogs);

        assertRecovered(11);
    }

    /** Returns logs with a reported sale of 1 unit, and a sale of 10 units that a rebuild has salvaged. */
    private List<StoppedLog> salvageSaleAndDeleteArchives() throws IOException {
        client.await(createSale(1));
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut cut = cutStore();
        client.await(createSale(10));
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        simulator.runFor(SETTLE_TIME_MS);
        cut.heal();
        rebuildStore(logs);
        assertThat(progressLines).anyMatch(line -> line.startsWith("Store 1: 1 operations salvaged"));
        deleteArchives(listHubNodes());
        return logs;
    }

    /**
     * Leaves hub 1 with a refusal at the position of a sale of 1 unit, and every hub with a later sale of 10 units.
     * Returns the filter that blocks the reports of both.
     */
    private SimulatedNetwork.Cut joinBranchesAtFirstHub() throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        recordRefusal();
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listFirstHubNodes());
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listHubNodes());
        restoreBackups(STORE_NODES, backups);
        client.await(createSale(1));
        client.await(createSale(10));
        simulator.runFor(4 * SETTLE_TIME_MS);
        restoreBackups(listFirstHubNodes(), hubBackups);
        simulator.runFor(SETTLE_TIME_MS);
        return reportFilter;
    }

    /** Uses one position of the log for no operation. The next request reuses the sequence. */
    private void recordRefusal() {
        assertThat(client.awaitAnswer(createSale(UNAVAILABLE_QUANTITY)).status())
                .isEqualTo(409);
        lastSequence--;
    }

    private SimulatedNetwork.Cut blockArchives(List<NodeId> nodes) {
        return simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) -> channel != Channel.ARCHIVE
                        || Stream.of(sender, recipient).noneMatch(nodes::contains));
    }

    private List<NodeId> listFirstHubNodes() {
        return listHubNodes().stream().filter(node -> node.replica() == 1).toList();
    }

    private List<NodeId> listOtherHubNodes() {
        return listHubNodes().stream().filter(node -> node.replica() > 1).toList();
    }

    private void deleteArchives(List<NodeId> nodes) throws IOException {
        for (NodeId node : nodes) {
            simulator.getHost(node).crash();
            SimulatedDisk disk = simulator.getHost(node).getDisk();
            for (String path : disk.listAllPaths()) {
                if (path.startsWith("archive/")) {
                    disk.delete(path);
                }
            }
        }
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
    }
}
