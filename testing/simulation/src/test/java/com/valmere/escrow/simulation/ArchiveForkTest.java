package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.Decisions;
import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Faults that gave the hubs' archives different branches of store 1, before a store uploaded only what its home shard has merged. */
class ArchiveForkTest extends SalvageFixture {
    private static final long CLEANUP_TIME_MS = 25_000;
    private static final List<NodeId> HOME_NODES =
            NodeId.ofHub(1, Keys.getHomeShard(1, SHARD_COUNT)).getGroupMembers();

    @Override
    boolean hasRepository() {
        return false;
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 10", "2, 10", "3, 10"})
    void noHubArchivesAnUnreportedBranch(int hub, int secondQuantity) throws IOException {
        List<StoppedLog> logs = forkUnreported(hub, () -> sellItems(1, 1), () -> sellItems(1, secondQuantity));

        assertThat(runAudit("").findValuesAsString("difference_count")).containsExactly("0", "0", "0");
        assertThat(listArchivedSequences()).containsExactly(2L);
        salvage.restartStores(List.of(1), logs);
        assertRecovered(1 + secondQuantity);
    }

    @Test
    void unreportedSaleSurvivesTheLossOfAllDisks() throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        reportFilter.heal();

        rebuildStore(List.of());

        assertRecovered(1);
    }

    /** The other shard merges these sales, so only the home shard may add them. */
    @Test
    void salesDuringAnOutageOfTheHomeShardSurviveTheLossOfAllDisks() throws IOException {
        List<NodeId> stoppedNodes = HOME_NODES.subList(0, 2);
        stoppedNodes.forEach(node -> simulator.getHost(node).crash());
        simulator.runFor(SETTLE_TIME_MS);
        IntStream.range(0, 600).forEach(_ -> sellItems(1, 1));
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        simulator.getHost(HOME_NODES.getLast()).losePower();
        HOME_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);

        rebuildStore(List.of());

        assertRecovered(600);
        assertThat(listRetainedFiles()).isEmpty();
    }

    @Test
    void retainedPagesAreDeletedOnceTheArchiveHasThem() {
        SimulatedNetwork.Cut reportFilter = blockReports();
        for (int saleCount = 0; saleCount < 3; saleCount++) {
            sellItems(1, 1);
            simulator.runFor(UPLOAD_TIME_MS);
        }
        assertThat(listRetainedFiles()).as("one file at each hub").hasSize(3);

        reportFilter.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertThat(listRetainedFiles()).isEmpty();
        assertRecovered(3);
    }

    @Test
    void unreportedBranchIsFoundAndSalvagedWithoutItsDisks() throws IOException {
        forkUnreported(1, () -> sellItems(1, 1), () -> sellItems(1, 10));
        assertThat(listFindings()).singleElement().asString().contains("the hubs retain operations");

        salvageStore();

        assertRecovered(11);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void damagedRetainedPageIsReportedUnlessAPeerHasIt(int damagedCopyCount) throws IOException {
        SimulatedNetwork.Cut reportFilter = blockReports();
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(this::destroyNode);
        reportFilter.heal();
        String path = listRetainedFiles().getFirst();
        for (NodeId node : HOME_NODES.subList(0, damagedCopyCount)) {
            simulator.getHost(node).getDisk().flipBit(path, 100);
        }

        rebuildStore(List.of());

        if (damagedCopyCount == HOME_NODES.size()) {
            assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("the retained page 1-");
            assertBalances(0);
        } else {
            salvage.requireVerifiedLogs();
            assertRecovered(1);
        }
    }

    @Test
    void saleThatBothBranchesHaveCountsOnce() throws IOException {
        Request sale = createSale(1);
        List<StoppedLog> logs = forkUnreported(1, () -> client.await(sale), () -> {
            sellItems(1, 10);
            client.await(sale);
        });

        rebuildStore(logs);

        assertRecovered(11);
    }

    @Test
    void salvagedReturnIsNoExcessReturn() throws IOException {
        sellItems(1, 5);
        simulator.runFor(UPLOAD_TIME_MS);
        Map<String, ?> saleReturn =
                Map.of("lines", createLines(5), "original", Map.of("store", 1, "till", "t", "sequence", 1));
        List<StoppedLog> logs =
                forkUnreported(1, () -> postOperation(1, "/v1/returns", saleReturn), () -> sellItems(1, 10));

        salvage.restartStores(List.of(1), logs);

        assertRecovered(15);
        assertThat(listDiscrepancies()).isEmpty();
    }

    @Test
    void saleStaysUndoneIfTheHistoryHasARetryOfItsVoidThatFoundNoSale() throws IOException {
        Request sale = createSale(10);
        Request voidRequest = createWrite(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", 1)));
        List<StoppedLog> logs = forkUnreported(
                1, () -> List.of(sale, voidRequest).forEach(client::await), () -> client.await(voidRequest));

        salvage.restartStores(List.of(1), logs);

        assertThat(listArchivedSequences()).containsExactlyInAnyOrder(1L, 2L);
        assertBalances(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pendingLineOfEitherBranchIsBooked(boolean isOnLostBranch) throws IOException {
        Runnable delivery = () ->
                postOperation(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 12))));
        Runnable sale = () -> sellItems(1, 1);
        List<StoppedLog> logs = forkUnreported(2, isOnLostBranch ? delivery : sale, isOnLostBranch ? sale : delivery);

        salvage.restartStores(List.of(1), logs);
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(12);
    }

    /** The two copies are of different chains of events, so no single history can have both. */
    @Test
    void archivesFromUnrelatedCopiesFailTheAuditAndStopNoStore() throws IOException {
        forkArchiveOfHub3();

        assertThat(runAudit(""))
                .hasSize(3)
                .allSatisfy(hub -> assertThat(hub.get("forked_stores"))
                        .map(JsonNode::asInt)
                        .containsExactly(1));
        assertThatThrownBy(this::salvageStore).hasMessageContaining("different branches of store 1");
        sellItems(1, 1);
    }

    @Test
    void archivesFromUnrelatedCopiesAreRefilledFromOneHub() throws IOException {
        List<StoppedLog> logs = forkArchiveOfHub3();
        runAudit("");

        deleteArchives(List.of(NodeId.ofHub(3, Keys.getHomeShard(1, SHARD_COUNT))));
        salvage.restartStores(List.of(1), logs);

        assertRecovered(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void saleThatOnlyADiscardedArchiveHadIsSalvaged(boolean isFoundByAudit) throws IOException {
        forkArchiveOfHub3();
        if (isFoundByAudit) {
            runAudit("");
        } else {
            assertThatThrownBy(this::salvageStore).hasMessageContaining("different branches of store 1");
        }
        simulator.runFor(CLEANUP_TIME_MS);

        deleteArchives(List.of(HOME_NODES.getLast()));
        assertThat(listFindings()).singleElement().asString().contains("the hubs retain operations");
        salvageStore();

        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("retained pages");
        assertThat(callHub("GET", "/v1/discrepancies", null).findValuesAsString("reason"))
                .containsExactly("discarded_archive");
        confirmOperations(1);
        assertRecovered(2);
        assertThat(listRetainedFiles()).isEmpty();
    }

    @Test
    void rejectedSaleOfADiscardedArchiveIsNotBooked() throws IOException {
        forkArchiveOfHub3();
        runAudit("");
        deleteArchives(List.of(HOME_NODES.getLast()));
        salvageStore();

        applyDecisions(new Decisions(1, List.of(), List.of(new Identity("t", 1)), false));

        assertThat(listArchivedSequences()).containsExactly(2L);
        assertBalances(1);
    }

    /** No archive has the branch that the shards have merged, and the store's log still has it. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void archivesThatAllDifferFromTheLedgerAreRepaired() throws IOException {
        forkArchives(HOME_NODES, 1, 10);

        salvageStore();
        simulator.runFor(SETTLE_TIME_MS);

        assertCleanAudit();
    }

    @Test
    void longBranchOfADiscardedArchiveIsSalvaged() throws IOException {
        int saleCount = 40;
        forkArchiveOfHub3(saleCount);
        runAudit("");
        deleteArchives(List.of(HOME_NODES.getLast()));
        salvageStore();

        confirmOperations(LongStream.rangeClosed(1, saleCount).toArray());

        assertRecovered(2L * saleCount);
    }

    private List<String> listRetainedFiles() {
        return HOME_NODES.stream()
                .flatMap(node -> simulator.getHost(node).getDisk().listAllPaths().stream())
                .filter(path -> path.startsWith("archive/retained/"))
                .toList();
    }

    private List<StoppedLog> forkArchiveOfHub3() throws IOException {
        return forkArchiveOfHub3(1);
    }

    private List<StoppedLog> forkArchiveOfHub3(int saleCount) throws IOException {
        return forkArchives(List.of(HOME_NODES.getLast()), saleCount, 1);
    }

    /** Returns the logs of the branch that only {@code nodes} have archived. Each branch has {@code saleCount} sales. */
    private List<StoppedLog> forkArchives(List<NodeId> nodes, int saleCount, long archivedQuantity) throws IOException {
        Map<NodeId, SimulatedDisk> initialBackups = createBackups(cluster.getNodeIds());
        IntStream.range(0, saleCount).forEach(_ -> sellItems(1, archivedQuantity));
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedDisk otherDisk = simulator.getHost(nodes.getFirst()).getDisk().copy();
        List<StoppedLog> logs = copyLogs();
        restoreBackups(cluster.getNodeIds(), initialBackups);
        simulator.runFor(SETTLE_TIME_MS);
        IntStream.range(0, saleCount).forEach(_ -> sellItems(1, 1));
        simulator.runFor(SETTLE_TIME_MS);
        for (NodeId node : nodes) {
            simulator.getHost(node).crash();
            HostSteps.deleteArchive(simulator, node);
            for (String path : otherDisk.listAllPaths().stream()
                    .filter(name -> name.startsWith("archive/"))
                    .toList()) {
                copyFile(otherDisk, simulator.getHost(node).getDisk(), path);
            }
        }
        nodes.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        return logs;
    }

    private static void copyFile(Disk source, Disk target, String path) throws IOException {
        int nameIndex = path.lastIndexOf('/') + 1;
        try (DiskFile file = source.openFile(path)) {
            ByteBuffer content = ByteBuffer.wrap(DiskFiles.readAllBytes(file));
            DiskFiles.replaceFile(
                    target.openDirectory(path.substring(0, nameIndex - 1)),
                    path.substring(nameIndex),
                    "copy.tmp",
                    copy -> copy.write(0, content));
        }
    }

    /**
     * Runs both branches while only uploads reach the hubs, and restores {@code hub} from the time of the first. Returns the logs of
     * {@code firstBranch}.
     */
    private List<StoppedLog> forkUnreported(int hub, Runnable firstBranch, Runnable secondBranch) throws IOException {
        List<NodeId> hubNodes =
                listHubNodes().stream().filter(node -> node.replica() == hub).toList();
        SimulatedNetwork.Cut reportFilter = blockReports();
        Map<NodeId, SimulatedDisk> backups = createBackups(STORE_NODES);
        firstBranch.run();
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        Map<NodeId, SimulatedDisk> hubBackups = createBackups(hubNodes);
        restoreBackups(STORE_NODES, backups);
        secondBranch.run();
        simulator.runFor(SETTLE_TIME_MS);
        for (NodeId node : hubNodes) {
            simulator.getHost(node).crash();
            simulator.getHost(node).replaceDisk(hubBackups.get(node));
            cluster.startNode(node);
        }
        reportFilter.heal();
        simulator.runFor(2 * SETTLE_TIME_MS);
        return logs;
    }
}
