package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.hub.ArchiveRefill;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
