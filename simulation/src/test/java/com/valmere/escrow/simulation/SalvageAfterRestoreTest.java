package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.cluster.restore.StoppedLog;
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
        SimulatedNetwork.Cut archiveFilter = simulator
                .getNetwork()
                .addFilter((sender, recipient, channel, _) -> channel != Channel.ARCHIVE
                        || Stream.of(sender, recipient)
                                .noneMatch(node -> node.role() == NodeId.Role.HUB && node.replica() > 1));
        List<NodeId> firstHub =
                listHubNodes().stream().filter(node -> node.replica() == 1).toList();
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(firstHub);
        restoreBackups(STORE_NODES, backups);
        client.await(createSale(10));
        simulator.runFor(4 * SETTLE_TIME_MS);
        archiveFilter.heal();
        reportFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).contains("store 1 has different branches in the hubs' archives");

        runAudit("?book_gaps=1");
        assertThat(runAudit("").findValuesAsString("difference_count")).anyMatch(count -> !count.equals("0"));

        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        deleteArchives(firstHub);
        STORE_NODES.forEach(cluster::startNode);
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
