package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut-off store sells, and loses all its disks but one, which is damaged. */
class DamagedDiskSalvageTest extends SalvageFixture {
    private static final int SALE_COUNT = 50;

    private static final NodeId SURVIVOR = STORE_NODES.getFirst();

    @TempDir
    private Path temporaryDirectory;

    private SimulatedNetwork.Cut cut;

    @Override
    RaftSettings getStoreRaftSettings() {
        return RaftSettings.STORE.withSnapshotInterval(20);
    }

    @BeforeEach
    void sellDuringCut() {
        cut = cutStore();
        for (int i = 0; i < SALE_COUNT; i++) {
            sellWithReference("<" + i + ">");
        }
        simulator.runFor(SETTLE_TIME_MS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot/manifest", "snapshot/.*\\.zst", "raft-seal"})
    void aDamagedSnapshotOrTrustRecordLosesNoSale(String pathPattern) throws IOException {
        SimulatedDisk disk = copyDisk();
        eraseFile(disk, pathPattern);

        rebuildFromDisks(disk);

        assertRecovered(SALE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot/manifest", "snapshot/.*\\.zst"})
    void requestsThatOnlyTheRaftLogHoldsAreSalvagedWithoutTheSnapshot(String pathPattern) throws IOException {
        SimulatedDisk disk = copyDiskWithoutEventsOf(() -> {
            sellItems(1, 10);
            sellItems(1, 100);
            postOperation(1, "/v1/voids", Map.of("original", Map.of("till", "t", "sequence", lastSequence)));
        });
        eraseFile(disk, pathPattern);

        rebuildFromDisks(disk);
        assertBalances(SALE_COUNT);
        confirmOperations(SALE_COUNT + 1, SALE_COUNT + 2, SALE_COUNT + 3);
        salvage.restartStores(List.of(1), List.of(readLog("repeated", disk)));

        assertRecovered(SALE_COUNT + 10);
        assertThat(listUnconfirmedSequences()).isEmpty();
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("damaged");
    }

    @Test
    void aRequestInDoubtThatTheShardsHaveMergedCountsOnce() throws IOException {
        SimulatedDisk disk = copyDiskWithoutEventsOf(() -> sellItems(1, 10));
        cut.heal();
        cut = blockUploads();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(callHub("GET", "/v1/items/apple", null).get("sold").asLong()).isEqualTo(SALE_COUNT + 10);
        eraseFile(disk, "snapshot/manifest");

        rebuildFromDisks(disk);
        confirmOperations(SALE_COUNT + 1);

        assertRecovered(SALE_COUNT + 10);
    }

    @Test
    void aRefusalOnAnotherDiskSettlesARequestInDoubt() throws IOException {
        SimulatedDisk disk = copyDiskWithoutEventsOf(() ->
                assertThat(client.awaitAnswer(createSale(100_000)).status()).isEqualTo(409));
        eraseFile(disk, "snapshot/manifest");

        rebuildFromDisks(disk, copyDisk());

        assertBalances(SALE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedEventLogLosesOnlyTheDamagedEvent(boolean isQuarantined) throws IOException {
        SimulatedDisk disk = copyDiskWithoutEventsOf(() -> sellItems(1, 10));
        damageText(disk, Replica.STATE_DIRECTORY, "<3>");
        if (isQuarantined) {
            new SnapshotStore(disk).quarantineStateFiles();
        }

        rebuildFromDisks(disk);
        confirmOperations(SALE_COUNT + 1);

        assertBalances(SALE_COUNT - 1 + 10);
        assertThat(progressLines).anyMatch(line -> line.endsWith(SURVIVOR + " has a damaged snapshot or event log."));
    }

    @Test
    void aDamagedEventIsSalvagedFromItsEntry() throws IOException {
        SimulatedDisk disk = copyDisk();
        damageText(disk, Replica.STATE_DIRECTORY, "<" + (SALE_COUNT - 3) + ">");
        eraseFile(disk, "snapshot/manifest");

        rebuildFromDisks(disk);
        confirmOperations(SALE_COUNT - 2);

        assertRecovered(SALE_COUNT);
    }

    @Test
    void aSaleThatDependsOnADamagedEntryIsSalvaged() throws IOException {
        SimulatedDisk disk = copyDiskWithoutEventsOf(() -> {
            postOperation(1, "/v1/deliveries", Map.of("lines", createLines(10_000), "reference", "<delivery>"));
            sellItems(1, 10_000);
        });
        damageText(disk, RaftLog.DIRECTORY, "<delivery>");

        rebuildFromDisks(disk);
        confirmOperations(SALE_COUNT + 2);

        assertBalances(SALE_COUNT + 10_000);
        assertThatThrownBy(salvage::requireVerifiedLogs).hasMessageContaining("damaged");
    }

    @Test
    void intactFilesInQuarantineLoseNoSale() throws IOException {
        SimulatedDisk disk = copyDisk();
        new SnapshotStore(disk).quarantineStateFiles();

        rebuildFromDisks(disk);

        assertRecovered(SALE_COUNT);
        salvage.requireVerifiedLogs();
    }

    private void sellWithReference(String reference) {
        postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "reference", reference));
    }

    private SimulatedDisk copyDisk() {
        return simulator.getHost(SURVIVOR).getDisk().copy();
    }

    /** Returns the disk as after a power loss that drops the unsynced events of {@code requests}. */
    private SimulatedDisk copyDiskWithoutEventsOf(Runnable requests) throws IOException {
        SimulatedDisk earlier = copyDisk();
        requests.run();
        simulator.runFor(100);
        SimulatedDisk disk = copyDisk();
        assertThat(findPath(disk, "snapshot/.*\\.zst")).isIn(earlier.listAllPaths());
        String path = findPath(disk, "state/.*\\.log");
        try (DiskFile file = disk.openFile(path)) {
            file.truncate(earlier.getSizeBytes(path));
        }
        return disk;
    }

    private static void eraseFile(SimulatedDisk disk, String pathPattern) throws IOException {
        try (DiskFile file = disk.openFile(findPath(disk, pathPattern))) {
            file.write(0, ByteBuffer.allocate((int) file.getSize()));
        }
    }

    private static String findPath(SimulatedDisk disk, String pathPattern) {
        return disk.listAllPaths().stream()
                .filter(path -> path.matches(pathPattern))
                .findFirst()
                .orElseThrow();
    }

    private void rebuildFromDisks(SimulatedDisk... disks) throws IOException {
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        try (StoppedDirectories stopped = new StoppedDirectories(SHARD_COUNT)) {
            for (SimulatedDisk disk : disks) {
                stopped.addDirectory(exportDisk(disk), false);
            }
            rebuildStore(stopped.getLogs());
        }
    }

    private Path exportDisk(SimulatedDisk disk) throws IOException {
        Path dataDirectory =
                Files.createTempDirectory(temporaryDirectory, "disk").resolve(SURVIVOR.toString());
        for (String path : disk.listAllPaths()) {
            try (DiskFile file = disk.openFile(path)) {
                Files.createDirectories(dataDirectory.resolve(path).getParent());
                Files.write(dataDirectory.resolve(path), DiskFiles.readAllBytes(file));
            }
        }
        return dataDirectory;
    }
}
