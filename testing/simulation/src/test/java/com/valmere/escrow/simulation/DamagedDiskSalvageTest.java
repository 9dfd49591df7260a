package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.admin.salvage.StoppedDirectories;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.snapshot.SnapshotStore;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cut-off store sells, and loses all its disks but one, which is damaged. */
class DamagedDiskSalvageTest extends SalvageFixture {
    private static final int SALE_COUNT = 50;

    private Path dataDirectory;

    @Override
    RaftSettings getStoreRaftSettings() {
        return RaftSettings.STORE.withSnapshotInterval(20);
    }

    @BeforeEach
    void exportLastDisk(@TempDir Path temporaryDirectory) throws IOException {
        SimulatedNetwork.Cut cut = cutStore();
        for (int i = 0; i < SALE_COUNT; i++) {
            postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "reference", "<" + i + ">"));
        }
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedDisk disk = simulator.getHost(STORE_NODES.getFirst()).getDisk().copy();
        STORE_NODES.forEach(this::destroyNode);
        cut.heal();
        dataDirectory = temporaryDirectory.resolve(STORE_NODES.getFirst().toString());
        for (String path : disk.listAllPaths()) {
            try (DiskFile file = disk.openFile(path)) {
                Files.createDirectories(dataDirectory.resolve(path).getParent());
                Files.write(dataDirectory.resolve(path), DiskFiles.readAllBytes(file));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"snapshot/manifest", "snapshot/.*\\.zst", "raft-seal"})
    void aDamagedSnapshotOrTrustRecordLosesNoSale(String pathPattern) throws IOException {
        Path file = findFile(pathPattern);
        Files.write(file, new byte[(int) Files.size(file)]);

        rebuildFromDirectory();

        assertRecovered(SALE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedEventLogLosesOnlyTheDamagedEvent(boolean isQuarantined) throws IOException {
        Path file = findFile("state/.*\\.log");
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(file, content.replace("<3>", "\0\0\0"), StandardCharsets.ISO_8859_1);
        if (isQuarantined) {
            quarantineStateFiles();
        }

        rebuildFromDirectory();

        assertBalances(SALE_COUNT - 1);
        assertThat(progressLines).anyMatch(line -> line.startsWith(dataDirectory + " has a damaged"));
    }

    @Test
    void intactFilesInQuarantineLoseNoSale() throws IOException {
        quarantineStateFiles();

        rebuildFromDirectory();

        assertRecovered(SALE_COUNT);
    }

    private void quarantineStateFiles() throws IOException {
        Files.move(
                dataDirectory.resolve(Replica.STATE_DIRECTORY),
                dataDirectory.resolve(SnapshotStore.QUARANTINE_DIRECTORY));
    }

    private Path findFile(String pathPattern) throws IOException {
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            return paths.filter(
                            path -> dataDirectory.relativize(path).toString().matches(pathPattern))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void rebuildFromDirectory() throws IOException {
        try (StoppedDirectories stopped = new StoppedDirectories(SHARD_COUNT, progressLines::add)) {
            stopped.addDirectory(dataDirectory);
            rebuildStore(stopped.getLogs());
        }
    }
}
