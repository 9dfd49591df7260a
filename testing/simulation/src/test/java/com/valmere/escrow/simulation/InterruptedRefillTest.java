package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.gate.PreservedDirectories;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An empty node has downloaded the events of a snapshot, but not its image, when every other copy of them is lost. */
class InterruptedRefillTest extends SalvageFixture {
    private static final int SALE_COUNT = 50;
    private static final NodeId REFILLING_NODE = STORE_NODES.getFirst();
    private static final List<NodeId> PEERS = STORE_NODES.subList(1, 3);

    @Override
    RaftSettings getStoreRaftSettings() {
        return RaftSettings.STORE.withSnapshotInterval(20);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, SALE_COUNT})
    void aRunningNodePreservesTheEventsWhenItsPeersAreRolledBack(int earlierSaleCount) throws IOException {
        sellRepeatedly(earlierSaleCount);
        Map<NodeId, SimulatedDisk> backups = createBackups(PEERS);
        List<SimulatedNetwork.Cut> cuts = List.of(cutStore(), interruptRefill());
        long downloadedCount = countDownloadedSales();
        restoreBackups(PEERS, backups);
        cuts.forEach(SimulatedNetwork.Cut::heal);
        simulator.runFor(SETTLE_TIME_MS);
        HostSteps.trustDisk(simulator, REFILLING_NODE);
        cluster.startNode(REFILLING_NODE);
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(listFindings()).anyMatch(finding -> finding.contains(REFILLING_NODE + " preserves"));

        salvageStore();

        assertThat(downloadedCount).isGreaterThan(earlierSaleCount);
        assertBalances(downloadedCount);
    }

    @Test
    void theEventsOfAStoppedNodeAreSalvaged() throws IOException {
        List<SimulatedNetwork.Cut> cuts = List.of(cutStore(), interruptRefill());
        long downloadedCount = countDownloadedSales();
        SimulatedDisk disk = simulator.getHost(REFILLING_NODE).getDisk().copy();
        STORE_NODES.forEach(this::destroyNode);
        cuts.forEach(SimulatedNetwork.Cut::heal);

        PreservedDirectories preserved = PreservedDirectories.ofStoppedCopy(disk);
        rebuildStore(List.of(readLog(
                "download", preserved.openDirectory(preserved.listNames().getFirst()))));

        assertThat(downloadedCount).isPositive();
        assertBalances(downloadedCount);
    }

    /** Returns the filter that drops the blocks of a snapshot's image. */
    private SimulatedNetwork.Cut interruptRefill() {
        destroyNode(REFILLING_NODE);
        sellRepeatedly(SALE_COUNT);
        String zstdMagic = new String(HexFormat.of().parseHex("28b52ffd"), StandardCharsets.ISO_8859_1);
        SimulatedNetwork.Cut filter = simulator
                .getNetwork()
                .addFilter((_, _, channel, payload) -> channel != Channel.SNAPSHOT
                        || !payload.toString(StandardCharsets.ISO_8859_1).contains(zstdMagic));
        cluster.startNode(REFILLING_NODE);
        simulator.runFor(SETTLE_TIME_MS);
        simulator.getHost(REFILLING_NODE).crash();
        return filter;
    }

    private void sellRepeatedly(int saleCount) {
        for (int i = 0; i < saleCount; i++) {
            postOperation(1, "/v1/sales", Map.of("lines", createLines(1), "reference", "<sale>"));
        }
    }

    private long countDownloadedSales() throws IOException {
        try (DiskFile file = simulator
                .getHost(REFILLING_NODE)
                .getDisk()
                .openFile("snapshot-download/state/0000000000000000000.log")) {
            return Pattern.compile("<sale>")
                    .matcher(new String(DiskFiles.readAllBytes(file), StandardCharsets.ISO_8859_1))
                    .results()
                    .count();
        }
    }
}
