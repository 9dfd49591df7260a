package com.valmere.escrow.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageLimitTest {
    private final PageLimit limit = new PageLimit(10_000, Duration.ofSeconds(30));

    @Test
    void staysLowWhilePagesAreSlow() {
        limit.recordTimeout();
        limit.recordPage(Duration.ofSeconds(20));

        assertThat(limit.getValue()).isEqualTo(2_500);
    }

    @Test
    void returnsToTheSettingAfterAnOutage() {
        IntStream.range(0, 100).forEach(index -> limit.recordTimeout());
        assertThat(limit.getValue()).isOne();

        IntStream.range(0, 20).forEach(index -> limit.recordPage(Duration.ofMillis(50)));

        assertThat(limit.getValue()).isEqualTo(10_000);
    }
}
