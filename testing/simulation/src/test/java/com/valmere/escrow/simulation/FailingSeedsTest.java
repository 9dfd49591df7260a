package com.valmere.escrow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds that show known issues. A change of the protocol's timing can make a seed miss its trigger, without fixing the bug. */
class FailingSeedsTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void salesRecordedWithALateClockBeforeARollbackCountOnce() {
        assertThat(DisasterRun.runSeed(8401).survivorCount()).isPositive();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void chargeRetriedAfterARollbackAndARestoreRunsOnce() {
        assertThat(DisasterRun.runSeed(7149).survivorCount()).isPositive();
    }
}
