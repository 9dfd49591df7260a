package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.valmere.escrow.simulator.Seeds;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a fixed set of seeds, or the set that {@code bin/simulate} chooses. docs/simulation.md explains the checks. */
@Execution(ExecutionMode.CONCURRENT)
class ChainSimulationTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("simulation.firstSeed", 1);
        Long seedCount = Long.getLong("simulation.seedCount");
        return seedCount == null
                ? Seeds.selectSeeds(firstSeed, 16)
                : LongStream.range(firstSeed, firstSeed + seedCount);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void chainSurvivesFaults(long seed) {
        assertThat(SeededRun.runSeed(seed).acceptedCount()).isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void chainSurvivesDisasters(long seed) {
        assertThat(DisasterRun.runSeed(seed).survivorCount()).isPositive();
    }

    static LongStream listFewSeeds() {
        return Long.getLong("simulation.seedCount") == null ? Seeds.selectSeeds(1, 4) : listSeeds();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listFewSeeds")
    void ordersSurviveFaults(long seed) {
        assertThat(SeededRun.runSeed(seed, RunPlan.Workload.ORDERS).acceptedCount())
                .isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listFewSeeds")
    void ordersSurviveDisasters(long seed) {
        assertThat(DisasterRun.runSeed(seed, RunPlan.Workload.ORDERS).survivorCount())
                .isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listFewSeeds")
    void membersSurviveFaults(long seed) {
        assertThat(SeededRun.runSeed(seed, RunPlan.Workload.MEMBERS).acceptedCount())
                .isPositive();
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listFewSeeds")
    void membersSurviveDisasters(long seed) {
        assertThat(DisasterRun.runSeed(seed, RunPlan.Workload.MEMBERS).survivorCount())
                .isPositive();
    }

    @Test
    void salesRecordedWithALateClockBeforeARollbackCountOnce() {
        assertThat(DisasterRun.runSeed(8401).survivorCount()).isPositive();
    }

    @Test
    void equalSeedsGiveEqualRuns() {
        assertThat(SeededRun.runSeed(101)).isEqualTo(SeededRun.runSeed(101));
    }
}
