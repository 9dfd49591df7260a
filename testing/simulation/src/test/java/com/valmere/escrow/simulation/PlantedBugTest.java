package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;

import com.valmere.escrow.runtime.Timeouts;
import java.util.function.LongConsumer;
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

    @ParameterizedTest
    @EnumSource
    @EnabledIfSystemProperty(named = "extended", matches = "true", disabledReason = "needs -Dextended")
    void modelReportsViolatedPromise(PlantedBug bug) throws ReflectiveOperationException {
        LongConsumer buggyRun = bug.loadBuggyRun();

        for (long seed : LongStream.rangeClosed(1, MAX_SEED)
                .filter(PlantedBugTest::isShortAndEventful)
                .toArray()) {
            Throwable failure = catchThrowable(() -> buggyRun.accept(seed));
            if (failure != null) {
                assertThat(failure).hasMessageContaining(" is violated: ");
                assertThatCode(() -> SeededRun.runSeed(seed))
                        .as("the same seed without the bug")
                        .doesNotThrowAnyException();
                return;
            }
        }
        fail("no seed up to %d exposes %s", MAX_SEED, bug);
    }

    /** Short timeouts bring more epochs and reclaims into a round. */
    private static boolean isShortAndEventful(long seed) {
        RunPlan plan = RunPlan.drawPlan(seed, RunPlan.Workload.TILLS);
        return plan.interlude() == RunPlan.Interlude.NO_SECOND_ROUND
                && plan.shardCount() == 1
                && !plan.timeouts().equals(Timeouts.DEFAULT);
    }
}
