package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** A supplier charge that a store accepts after its link has failed, and before its lease lapses. */
class UndetectedCutChargeTest extends SalvageFixture {
    @Test
    void chargeRunsOnceAfterTheRecovery() {
        assertChargeRunsAfterRecovery(() -> {});
    }

    @Test
    void chargeWaitsThroughASecondCut() {
        assertChargeRunsAfterRecovery(() -> runInCut(() -> {}));
    }

    @Test
    void chargeWaitsThroughAnElectionInASecondCut() {
        assertChargeRunsAfterRecovery(() -> runInCut(this::restartHubNodesSequentially));
    }

    private void restartHubNodesSequentially() {
        for (NodeId node : listHubNodes()) {
            simulator.getHost(node).crash();
            simulator.runFor(SETTLE_TIME_MS);
            cluster.startNode(node);
            simulator.runFor(SETTLE_TIME_MS);
        }
    }

    private void runInCut(Runnable fault) {
        SimulatedNetwork.Cut cut = cutStore();
        simulator.runFor(SETTLE_TIME_MS);
        fault.run();
        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
    }

    /** Runs {@code fault} after the charge is merged, while a blocked archive keeps the store in recovery. */
    private void assertChargeRunsAfterRecovery(Runnable fault) {
        SimulatedNetwork.Cut cut = cutStore();
        assertThat(client.await(createCharge(10)).required("mode").asString()).isEqualTo("connected");
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut archiveCut =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.ARCHIVE);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        fault.run();
        assertThat(sellItems(1, 1).required("mode").asString()).isEqualTo("recovery");
        assertThat(supplierRequestCount).isZero();

        archiveCut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isOne();
    }
}
