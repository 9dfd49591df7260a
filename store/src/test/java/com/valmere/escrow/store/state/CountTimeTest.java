package com.valmere.escrow.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CountTimeTest {
    @ParameterizedTest
    @CsvSource({
        "true, 5, 600, true",
        "true, 61, 5, false",
        "true, 61, -600, false",
        "false, 5, 60, true",
        "false, 5, 61, false",
        "false, 61, -600, false"
    })
    void aWallClockJumpAffectsTheCorrectionWindowOnlyAcrossTerms(
            boolean isSameTerm, long monotonicMinutes, long wallMinutes, boolean isInWindow) {
        CountTime earlier = new CountTime(1_800_000_000_000L, 1, 0);
        CountTime later = new CountTime(
                earlier.wallTimeMs() + Duration.ofMinutes(wallMinutes).toMillis(),
                isSameTerm ? 1 : 2,
                Duration.ofMinutes(monotonicMinutes).toMillis());

        assertThat(later.isInCorrectionWindowOf(earlier)).isEqualTo(isInWindow);
    }
}
