package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.valmere.escrow.runtime.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The value of {@code escrow_store_clock_offset_seconds} on the leader and the followers of store 1. */
class ClockOffsetTest extends ChainFixture {
    private static final List<NodeId> STORE_NODES = ApiClient.getStoreNodes(1);

    @Test
    void eachNodeReportsItsOwnClockJumpDuringACut() {
        simulator.runFor(SETTLE_TIME_MS);
        assertOffsets(0, 0, 0);
        simulator.getNetwork().isolate(node -> isStore(node, 1));

        simulator.getHost(STORE_NODES.get(0)).shiftWallClock(90_000);
        simulator.getHost(STORE_NODES.get(1)).shiftWallClock(-2_500);
        simulator.runFor(SETTLE_TIME_MS);

        assertOffsets(90, -2.5, 0);
    }

    @Test
    void aRestartedNodeReportsNaNUntilAHubAnswers() {
        simulator.getNetwork().isolate(node -> isStore(node, 1));
        STORE_NODES.forEach(node -> simulator.getHost(node).crash());
        shiftWallClocks(STORE_NODES, 1);
        STORE_NODES.forEach(cluster::startNode);
        simulator.runFor(SETTLE_TIME_MS);
        STORE_NODES.forEach(node -> assertThat(readOffsetSeconds(node)).isNaN());

        simulator.getNetwork().healAll();
        simulator.runFor(2 * SETTLE_TIME_MS);

        assertOffsets(86_400, 86_400, 86_400);
    }

    private void assertOffsets(double... expectedSeconds) {
        assertThat(STORE_NODES.stream().mapToDouble(this::readOffsetSeconds).toArray())
                .containsExactly(expectedSeconds, within(0.1));
    }

    private double readOffsetSeconds(NodeId node) {
        return simulator.getHost(node).readGauge("escrow_store_clock_offset_seconds");
    }
}
