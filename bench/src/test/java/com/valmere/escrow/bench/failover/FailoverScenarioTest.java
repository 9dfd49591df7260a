package com.valmere.escrow.bench.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All times here are virtual. */
class FailoverScenarioTest {
    @Test
    void noFaultCausesAFalseRefusalOrALostLease() throws IOException {
        TrafficSettings settings = new TrafficSettings(1, 3, 30, 200, 600, null, TrafficSettings.Stocking.SHELVES);
        FailoverScenario scenario = new FailoverScenario(
                settings, List.of(), 1, Duration.ofSeconds(20), Duration.ofSeconds(6), Duration.ofSeconds(20));

        Figures figures = scenario.run(SimulatedChain.createReplicated(1, 3, 2), _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(Fault.values()).allSatisfy(fault -> {
            assertThat(figures.getValue(fault + "_sales")).isPositive();
            assertThat(figures.getValue(fault + "_false_refusals")).isZero();
            assertThat(figures.getValue(fault + "_lost_leases")).isZero();
        });
    }
}
