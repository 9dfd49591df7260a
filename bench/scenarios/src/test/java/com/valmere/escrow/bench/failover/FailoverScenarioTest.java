package com.valmere.escrow.bench.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.bench.chain.SimulatedChain;
import com.valmere.escrow.bench.scenario.Figures;
import com.valmere.escrow.bench.scenario.TrafficSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** All times here are virtual. */
class FailoverScenarioTest {
    @Test
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void noFaultCausesAFalseRefusalOrALostLease() throws IOException {
        TrafficSettings settings = new TrafficSettings(1, 3, 30, 200, 600, null, TrafficSettings.Stocking.SHELVES);
        FailoverScenario scenario = new FailoverScenario(
                settings, List.of(), 1, Duration.ofSeconds(20), Duration.ofSeconds(6), Duration.ofSeconds(20), null);

        Figures figures = scenario.run(SimulatedChain.createReplicated(1, 3, 2), _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(Fault.values()).allSatisfy(fault -> {
            assertThat(figures.getValue(fault + "_sales")).isPositive();
            assertThat(figures.getValue(fault + "_false_refusals")).isZero();
            assertThat(figures.getValue(fault + "_lost_leases")).isZero();
        });
    }

    @Test
    void tillsLeaveAnOftenPausedLeaderWithinTheGoal() throws IOException {
        TrafficSettings settings = new TrafficSettings(1, 1, 100, 200, 600, null, TrafficSettings.Stocking.PLENTIFUL);
        Duration duration = Duration.ofSeconds(5);

        Figures figures = new FailoverScenario(settings, List.of(Fault.STALLS), 2, duration, duration, duration, null)
                .run(SimulatedChain.createReplicated(1, 1, 1), _ -> {});

        assertThat(figures.getErrors().getDescriptions()).isEmpty();
        assertThat(figures.getValue("stalls_max_covered_sale_ms")).isBetween(80.0, 300.0);
        assertThat(figures.getValue("stalls_late_p99_ms")).isLessThan(60);
    }
}
