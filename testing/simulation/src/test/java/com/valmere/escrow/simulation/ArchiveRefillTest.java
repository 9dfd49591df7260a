package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ArchiveRefill;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedDisk;
import com.valmere.escrow.simulator.SimulatedHost;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveRefillTest extends SalvageFixture {
    @Test
    void replacedHubNodeIsNotReadyUntilItHasTheArchiveEvenAfterARestart() {
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        NodeId node = NodeId.ofHub(2, Keys.getHomeShard(1, SHARD_COUNT));
        SimulatedNetwork.Cut archiveFilter = blockArchives(List.of(node));
        destroyNode(node);
        cluster.startNode(node);
        simulator.runFor(SETTLE_TIME_MS);
        simulator.getHost(node).losePower();
        cluster.startNode(node);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(cluster.isReady(node)).isFalse();
        assertThat(ArchiveRefill.hasMarker(simulator.getHost(node).getDisk())).isTrue();

        archiveFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(cluster.isReady(node)).isTrue();
        assertThat(ArchiveRefill.hasMarker(simulator.getHost(node).getDisk())).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hubNodeFromAnOldCopyIsNotReadyUntilItHasTheArchive(boolean isBlockDeviceCopy) {
        NodeId node = NodeId.ofHub(2, Keys.getHomeShard(1, SHARD_COUNT));
        SimulatedHost host = simulator.getHost(node);
        SimulatedDisk oldCopy = isBlockDeviceCopy
                ? host.getDisk().copyBlockDevice()
                : host.getDisk().copy();
        sellItems(1, 1);
        simulator.runFor(UPLOAD_TIME_MS);
        SimulatedNetwork.Cut archiveFilter = blockArchives(List.of(node));

        host.crash();
        host.replaceDisk(oldCopy);
        cluster.startNode(node);
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(cluster.isReady(node)).isFalse();
        assertThat(ArchiveRefill.hasMarker(host.getDisk())).isTrue();
        archiveFilter.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(cluster.isReady(node)).isTrue();
    }
}
