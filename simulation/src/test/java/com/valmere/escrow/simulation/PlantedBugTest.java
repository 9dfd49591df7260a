package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shows that the model notices a missing protocol rule. Each search stops at the first seed that exposes the bug. */
@Execution(ExecutionMode.CONCURRENT)
class PlantedBugTest {
    private static final int MAX_SEED = 100;

    @ParameterizedTest
    @EnumSource
    void modelReportsViolatedPromise(PlantedBug bug) throws ReflectiveOperationException {
        LongConsumer buggyRun = bug.loadBuggyRun();

        assertThatThrownBy(() -> LongStream.rangeClosed(1, MAX_SEED).forEach(buggyRun))
                .hasMessageContaining(" is violated: ");
    }
}
