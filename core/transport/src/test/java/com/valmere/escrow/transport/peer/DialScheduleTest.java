package com.valmere.escrow.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DialScheduleTest {
    private final DialSchedule schedule = new DialSchedule();

    @Test
    void attemptsBecomeSparseOnlyAfterHalfAMinuteWithoutAnAnswer() {
        assertThat(schedule.isSparse(100_000)).isFalse();
        assertThat(schedule.recordAttempt(100_000)).isFalse();
        assertThat(schedule.recordAttempt(129_000)).isFalse();
        assertThat(schedule.isSparse(130_000)).isTrue();

        schedule.recordAnswer();

        assertThat(schedule.isSparse(131_000)).isFalse();
        assertThat(schedule.recordAttempt(131_000)).isFalse();
    }

    @Test
    void aLongRoundTripGetsAFullAttemptEveryHalfMinute() {
        schedule.recordAttempt(0);

        assertThat(LongStream.range(0, 12).filter(index -> !schedule.recordAttempt(30_000 + 4_000 * index)))
                .hasSize(2);
    }
}
