package com.valmere.escrow.hub.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionWindowTest {
    private final AdmissionWindow window = new AdmissionWindow(128_000);

    @Test
    void shrinksForSlowCommandsAndGrowsBackForFastOnes() {
        window.recordCommand(10_000, 100, 130);
        assertThat(window.getCostLimit()).isBetween(1, 10_000);

        IntStream.range(0, 50).forEach(_ -> window.recordCommand(10_000, 1, 30));
        assertThat(window.getCostLimit()).isEqualTo(128_000);
    }

    @Test
    void spacesCommandsByMoreThanTheirDurationButNotByAWholePause() {
        assertThat(window.getSpacingMs(20_000)).isZero();

        window.recordCommand(10_000, 6, 40);
        assertThat(window.getSpacingMs(20_000)).isEqualTo(16);

        window.recordCommand(10_000, 5_000, 5_040);
        assertThat(window.getSpacingMs(20_000)).isEqualTo(100);
    }

    @Test
    void slowCommitsOfFastCommandsDoNotShrinkIt() {
        window.recordCommand(10_000, 0, 500);
        assertThat(window.getCostLimit()).isEqualTo(128_000);
        window.recordCommand(10_000, 10, 500);
        assertThat(window.getCostLimit()).isEqualTo(128_000);
    }
}
