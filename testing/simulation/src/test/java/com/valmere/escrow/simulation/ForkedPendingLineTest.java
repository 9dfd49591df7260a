package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedLog;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.IdentitySet;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulation.ApiClient.Request;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store with a pending line is repaired, and its history is partly pruned. */
class ForkedPendingLineTest extends SalvageFixture {
    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void lineThatTheLostBranchBookedCountsOnce(boolean isPendingOnBothBranches, boolean isBookingPruned)
            throws IOException {
        sellItems(1, 1);
        pruneAllOperations(7);
        Request delivery = createDelivery();
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        if (isPendingOnBothBranches) {
            client.await(delivery);
        }
        Runnable lostBranch = () -> {
            cut.heal();
            createItem();
            client.await(delivery);
        };
        forkStore(lostBranch, () -> client.await(delivery));
        if (isBookingPruned) {
            pruneAllOperations(8);
        }

        salvageStore();

        assertLineIsBookedOnce();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void prunedLineOutlastsARebuild() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();

        rebuildStore(List.of());
        createItem();

        assertLineIsBookedOnce();
    }

    @Test
    void prunedLineOutlastsARebuildFromDisks() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();

        rebuildStore(logs);
        createItem();

        assertLineIsBookedOnce();
        salvage.restartStores(List.of(1), logs);
        assertLineIsBookedOnce();
    }

    @Test
    void salvagedPrunedLineOutlastsARebuildWithoutDisks() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();
        rebuildStore(List.of());

        salvage.restartStores(List.of(1), logs);
        rebuildStore(List.of());
        createItem();

        assertLineIsBookedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedLineThatWasBookedAfterTheDiskCopyCountsOnce(boolean isBookingPruned) throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = copyLogs();
        createItem();
        if (isBookingPruned) {
            pruneLikeVersion2();
        }

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void prunedLineThatWasBookedInAGapCountsOnce(boolean isGapFilled) throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        List<StoppedLog> logs = new ArrayList<>(copyLogs());
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        createItem();
        if (isGapFilled) {
            logs.addAll(copyLogs());
        }
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    @Test
    void prunedLineOutlastsAGapThatTheDisksFill() throws IOException {
        recordPendingLine();
        pruneLikeVersion2();
        SimulatedNetwork.Cut uploadFilter = blockUploads();
        sellItems(1, 1);
        simulator.runFor(SETTLE_TIME_MS);
        List<StoppedLog> logs = copyLogs();
        STORE_NODES.forEach(this::destroyNode);
        uploadFilter.heal();

        rebuildStore(logs);
        createItem();

        assertLineIsBookedOnce();
    }

    @Test
    void lineOfAnAbandonedBranchCountsOnceIfItsRetryIsPruned() throws IOException {
        Request delivery = createDelivery();
        List<StoppedLog> logs = recordAbandonedBranch(() -> {
            simulator.runFor(SETTLE_TIME_MS);
            client.await(delivery);
        });
        createItem();
        client.await(delivery);
        pruneLikeVersion2();

        rebuildStore(logs);

        assertLineIsBookedOnce();
    }

    private void createItem() {
        callHub("PUT", "/v1/items/tea", Map.of("name", "Tea"));
        simulator.runFor(SETTLE_TIME_MS);
    }

    private void recordPendingLine() {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        client.await(createDelivery());
        cut.heal();
    }

    /** Prunes in spite of pending lines, and keeps no request hashes, as release 0.2.0 did. */
    private void pruneLikeVersion2() throws IOException {
        simulator.runFor(COMPACTION_TIME_MS);
        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            ArchiveStorage storage = new ArchiveStorage(simulator.getHost(node).start());
            simulator.await(storage.pruneHistory(1, storage.getPosition(1)));
            for (BlockHeader header : storage.readHeaders(storage.getExtents(1, 0, Long.MAX_VALUE))) {
                removeRequestHashes(simulator.getHost(node).getDisk(), header);
            }
            simulator.getHost(node).crash();
            cluster.startNode(node);
        }
        simulator.runFor(SETTLE_TIME_MS);
    }

    private static void removeRequestHashes(SimulatedDisk disk, BlockHeader header) throws IOException {
        assertThat(header.getIsPruned()).isTrue();
        IdentitySet identities = new IdentitySet();
        identities.addHeader(header);
        Block block = BlockEncoder.createPrunedBlock(
                header.getAfterPosition(), header.getLastPosition(), List.of(header), identities);
        String name = "1-" + header.getAfterPosition() + ".block";
        String path = disk.listAllPaths().stream()
                .filter(candidate -> candidate.endsWith("/" + name))
                .findFirst()
                .orElseThrow();
        DiskFiles.replaceFile(
                disk.openDirectory(path.substring(0, path.lastIndexOf('/'))),
                name,
                name + ".tmp",
                file -> file.write(0, block.getBytes().asReadOnlyByteBuffer()));
    }

    private Request createDelivery() {
        return createWrite(1, "/v1/deliveries", Map.of("lines", List.of(Map.of("sku", "tea", "quantity", 40))));
    }

    private void assertLineIsBookedOnce() {
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/items/tea", null).get("on_hand").asLong())
                .isEqualTo(40);
    }

    private void pruneAllOperations(int retentionDays) {
        simulator.runFor(COMPACTION_TIME_MS);
        shiftWallClocks(cluster.getNodeIds(), 10);
        assertThat(pruneHistory(retentionDays)).isPositive();
        simulator.runFor(COMPACTION_TIME_MS);
    }
}
