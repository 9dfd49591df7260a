package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.SimulatedNetwork;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cut-off store's monotonic clock tells a jump of its wall clock from elapsed time. */
class CorrectionWindowTest extends SalvageFixture {
    /** A store that was switched off may really have been so for a day, and its lower count is then a loss. */
    @ParameterizedTest
    @CsvSource({"1, false, 9000", "-1, false, 9000", "1, true, 12"})
    void aClockJumpEndsTheWindowOnlyAcrossARestart(int dayCount, boolean isRestarted, long expectedOnHand) {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        postOperation(1, "/v1/counts", Map.of("lines", createLines(12_000)));
        if (isRestarted) {
            STORE_NODES.forEach(node -> simulator.getHost(node).crash());
            STORE_NODES.forEach(cluster::startNode);
        }
        shiftWallClocks(STORE_NODES, dayCount);
        postOperation(1, "/v1/counts", Map.of("lines", createLines(12)));

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);

        assertThat(callHub("GET", "/v1/items/apple", null).get("on_hand").asLong())
                .isEqualTo(expectedOnHand);
    }
}
