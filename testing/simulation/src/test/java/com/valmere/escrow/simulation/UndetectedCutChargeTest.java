package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.simulator.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** A supplier charge that a store accepts after its link has failed, and before its lease lapses. */
class UndetectedCutChargeTest extends SalvageFixture {
    @Test
    void chargeRunsOnceAfterTheRecovery() {
        SimulatedNetwork.Cut cut = cutStore();
        assertThat(client.await(createCharge(10)).required("mode").asString()).isEqualTo("connected");
        simulator.runFor(SETTLE_TIME_MS);
        SimulatedNetwork.Cut archiveCut =
                simulator.getNetwork().addFilter((_, _, channel, _) -> channel != Channel.ARCHIVE);

        cut.heal();
        simulator.runFor(SETTLE_TIME_MS);
        assertThat(sellItems(1, 1).required("mode").asString()).isEqualTo("recovery");
        assertThat(supplierRequestCount).isZero();

        archiveCut.heal();
        simulator.runFor(4 * SETTLE_TIME_MS);
        assertThat(supplierRequestCount).isOne();
    }
}
