package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The hubs have archived different branches of store 1. */
class ArchiveForkTest extends SalvageFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 10})
    void auditFailsUntilBothBranchesAreSalvagedEvenWithEqualSums(int secondQuantity) throws IOException {
        forkArchive(1, () -> sellItems(1, 1), () -> sellItems(1, secondQuantity));

        assertThat(listFindings()).contains("store 1 has different branches in the hubs' archives");
        runAudit("?book_gaps=1");
        assertThat(runAudit("")).hasSize(3).allSatisfy(hub -> {
            assertThat(hub.get("forked_stores")).map(JsonNode::asInt).containsExactly(1);
            assertThat(hub.get("difference_count").asLong()).isPositive();
        });

        salvageStore();

        assertRecovered(1 + secondQuantity);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void branchThatOnlyOneHubHasSurvivesTheLossOfTheStore(int hub) throws IOException {
        forkArchive(
                hub,
                () -> {
                    sellItems(1, 10);
                    client.await(createCharge(7));
                },
                () -> sellItems(1, 1));

        rebuildStore(List.of());

        assertRecovered(11);
        assertThat(supplierRequestCount).isOne();
    }

    @Test
    void earlierBranchIsNotTakenAsMergedAfterTheRepairHasMovedTheLastOperation() throws IOException {
        List<StoppedLog> earlierLogs = recordAbandonedBranch(() -> sellItems(1, 1));
        // The till's retry gets another position than the earlier branch gave it.
        lastSequence = 100;
        recordRefusal();
        lastSequence = 0;
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> backups = createBackups(cluster.getNodeIds());
        SimulatedNetwork.Cut reportFilter = blockReports();
        sellItems(1, 100);
        simulator.runFor(SETTLE_TIME_MS);
        List<NodeId> thirdHubNodes =
                listHubNodes().stream().filter(node -> node.replica() == 3).toList();
        Map<NodeId, SimulatedDisk> thirdHubBackups = createBackups(thirdHubNodes);
        restoreBackups(cluster.getNodeIds(), backups);
        reportFilter.heal();
        sellItems(1, 10);
        simulator.runFor(SETTLE_TIME_MS);
        restoreBackups(thirdHubNodes, thirdHubBackups);
        rebuildStore(List.of());

        salvage.restartStores(List.of(1), earlierLogs);

        assertRecovered(111);
    }

    @Test
    void returnThatTheRepairMovesIsNoExcessReturn() throws IOException {
        sellItems(1, 5);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<String, ?> saleReturn =
                Map.of("lines", createLines(5), "original", Map.of("store", 1, "till", "t", "sequence", 1));
        forkArchive(1, () -> postOperation(1, "/v1/returns", saleReturn), () -> sellItems(1, 10));

        salvageStore();

        assertRecovered(15);
        assertThat(listDiscrepancies()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void repairIsRepeatedAfterAPowerLossThatLetsOnlyTwoHubsDelete(int failingHub) throws IOException {
        forkArchive(2, () -> sellItems(1, 1), () -> sellItems(1, 10));
        SimulatedHost host = simulator.getHost(NodeId.ofHub(failingHub, Keys.getHomeShard(1, SHARD_COUNT)));
        losePowerAtDeletion(host);
        assertThatThrownBy(this::salvageStore).isInstanceOf(CommandException.class);
        cluster.startNode(host.getId());
        simulator.runFor(UPLOAD_TIME_MS);
        assertThat(listFindings()).contains("store 1 has different branches in the hubs' archives");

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
    void historyThatEveryHubHasJoinedIsAFindingUntilItIsSalvaged() throws IOException {
        for (int i = 0; i < SALE_COUNT_ABOVE_ONE_PAGE; i++) {
            sellItems(1, 1);
        }
        joinBranchesAtFirstHub().heal();
        deleteArchives(listOtherHubNodes());
        assertThat(listFindings())
                .containsExactly("store 1 has other operations in its log than the hubs have archived");

        salvageStore();

        assertRecovered(SALE_COUNT_ABOVE_ONE_PAGE + 11);
    }

    @Test
    void mergedSaleThatAJoinedHistoryLacksCountsOnceFromADiskWithoutTheLastEvent() throws IOException {
        joinBranchesAtFirstHub().heal();
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        sellItems(1, 100);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listOtherHubNodes());

        rebuildStore(logs);

        assertRecovered(111);
    }

    @Test
    void saleThatEveryHubListsOnBothJoinedBranchesCountsOnce() throws IOException {
        Request sale = createSale(1);
        SimulatedNetwork.Cut reportFilter = forkUnreported(listFirstHubNodes(), () -> client.await(sale), () -> {
            sellItems(1, 10);
            client.await(sale);
        });
        deleteArchives(listOtherHubNodes());
        reportFilter.heal();
        assertThat(listArchivedSequences()).containsExactly(1L, 1L);

        salvageStore();

        assertRecovered(11);
    }

    @Test
    void oldCopyUploadsNothingAfterItsGatewayHasFetchedTheOtherBranch() throws IOException {
        blockReports();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(listOtherHubNodes());
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listFirstHubNodes());
        restoreBackups(STORE_NODES, backups);
        simulator.runFor(SETTLE_TIME_MS);
        archiveFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        client.send(createSale(10), _ -> {});
        sellItems(1, 100);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(listArchivedSequences()).containsExactly(1L);
        assertThat(listFindings()).containsExactly("store 1 runs from an old copy of its disks");
    }

    @Test
    void mergedBranchsLogCorrectsWhatAnEarlierRepairAssumed() throws IOException {
        for (int i = 0; i < SALE_COUNT_ABOVE_ONE_PAGE; i++) {
            sellItems(1, 1);
        }
        forkArchive(3, () -> sellItems(1, 1), () -> {
            recordRefusal();
            lastSequence++;
            sellItems(1, 10);
        });
        List<StoppedLog> logs = copyLogs();
        rebuildStore(List.of());

        salvage.restartStores(List.of(1), logs);
        runAudit("?book_gaps=1");

        assertBalances(SALE_COUNT_ABOVE_ONE_PAGE + 11);
    }

    @Test
    void laterBranchThatEveryHubHasAfterTheConflictIsMergedWithoutAnyLog() throws IOException {
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(STORE_NODES);
        recordRefusal();
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut reportFilter = blockReports();
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(listFirstHubNodes());
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listHubNodes());
        archiveFilter.heal();
        restoreBackups(STORE_NODES, backups);
        sellItems(1, 10);
        sellItems(1, 100);
        simulator.runFor(4 * SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        restoreBackups(listFirstHubNodes(), hubBackups);
        reportFilter.heal();

        rebuildStore(List.of());

        assertRecovered(111);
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
    void saleStaysUndoneWhenTheRepairDeletesItsVoidInFavorOfARetryThatFoundNoSale() throws IOException {
        Request sale = createSale(10);
        Request voidRequest = createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        forkArchive(
                1,
                () -> {
                    client.await(sale);
                    simulator.runFor(4 * SETTLE_TIME_MS);
                    client.await(voidRequest);
                },
                () -> {
                    recordRefusal();
                    lastSequence++;
                    recordRefusal();
                    client.await(voidRequest);
                });

        salvageStore();

        assertThat(listArchivedSequences()).containsExactlyInAnyOrder(1L, 2L);
        assertBalances(0);
    }

    private void losePowerAtDeletion(SimulatedHost host) {
        if (host.getDisk().listAllPaths().contains("archive/revision")) {
            host.losePower();
        } else {
            simulator.schedule(1, () -> losePowerAtDeletion(host));
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void pendingLineOfALostBranchIsBooked() throws IOException {
        assertPendingLineIsBooked(true);
    }

    @Test
    void pendingLineOfTheCurrentBranchIsBooked() throws IOException {
        assertPendingLineIsBooked(false);
    }

    private void assertPendingLineIsBooked(boolean isOnLostBranch) throws IOException {
        Runnable delivery = () -> {
            SimulatedNetwork.Cut cut = cutStore();
            simulator.runFor(SETTLE_TIME_MS);
            client.await(
                    createWrite(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 12)))));
            cut.heal();
        };
        Runnable sale = () -> sellItems(1, 1);
        forkArchive(2, isOnLostBranch ? delivery : sale, isOnLostBranch ? sale : delivery);

        salvageStore();
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(12);
    }

    /** Only {@code hub} keeps {@code firstBranch}, whose log is lost. The other two archive {@code secondBranch} in its place. */
    private void forkArchive(int hub, Runnable firstBranch, Runnable secondBranch) throws IOException {
        List<NodeId> hubNodes =
                listHubNodes().stream().filter(node -> node.replica() == hub).toList();
        forkUnreported(hubNodes, firstBranch, secondBranch).heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Returns the filter that blocks the reports of both branches. */
    private SimulatedNetwork.Cut forkUnreported(List<NodeId> hubNodes, Runnable firstBranch, Runnable secondBranch)
            throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        firstBranch.run();
        simulator.runFor(SETTLE_TIME_MS);
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(hubNodes);
        STORE_NODES.forEach(this::destroyNode);
        deleteArchives(listHubNodes());
        restoreBackups(STORE_NODES, backups);
        secondBranch.run();
        simulator.runFor(4 * SETTLE_TIME_MS);
        restoreBackups(hubNodes, hubBackups);
        simulator.runFor(SETTLE_TIME_MS);
        return reportFilter;
    }

    /**
     * Leaves hub 1 with a refusal at the position of a sale of 1 unit, and every hub with a later sale of 10 units.
     * Returns the filter that blocks the reports of both.
     */
    private SimulatedNetwork.Cut joinBranchesAtFirstHub() throws IOException {
        return forkUnreported(listFirstHubNodes(), this::recordRefusal, () -> {
            sellItems(1, 1);
            sellItems(1, 10);
        });
    }

    private List<NodeId> listFirstHubNodes() {
        return listHubNodes().stream().filter(node -> node.replica() == 1).toList();
    }

    private List<NodeId> listOtherHubNodes() {
        return listHubNodes().stream().filter(node -> node.replica() > 1).toList();
    }
}
