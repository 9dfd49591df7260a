package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import com.valmere.escrow.runtime.Timeouts;
import java.util.function.LongConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the model notices a missing protocol rule. Each search stops at the first seed that exposes the bug. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugTest {
    private static final int MAX_SEED = 500;
    private static final int CONCURRENT_SEED_COUNT = 4;

    private record SeedResult(long seed, Throwable failure) {}

    @ParameterizedTest
    @EnumSource
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void modelReportsViolatedPromise(PlantedBug bug) throws ReflectiveOperationException {
        LongConsumer buggyRun = bug.loadBuggyRun();

        SeedResult result = LongStream.rangeClosed(1, MAX_SEED)
                .filter(PlantedBugTest::isShortAndEventful)
                .boxed()
                .gather(Gatherers.mapConcurrent(
                        CONCURRENT_SEED_COUNT,
                        seed -> new SeedResult(seed, catchThrowable(() -> buggyRun.accept(seed)))))
                .filter(candidate -> candidate.failure() != null)
                .findFirst()
                .orElseGet(() -> fail("no seed up to %d exposes %s", MAX_SEED, bug));

        assertThat(result.failure()).hasMessageContaining(" is violated: ");
        assertThatCode(() -> SeededRun.runSeed(result.seed()))
                .as("the same seed without the bug")
                .doesNotThrowAnyException();
    }

    /** Short timeouts bring more epochs and reclaims into a round. */
    private static boolean isShortAndEventful(long seed) {
        RunPlan plan = RunPlan.drawPlan(seed, RunPlan.Workload.TILLS);
        return plan.interlude() == RunPlan.Interlude.NO_SECOND_ROUND
                && plan.shardCount() == 1
                && !plan.timeouts().equals(Timeouts.DEFAULT);
    }
}
