package com.valmere.escrow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.MissingNode;

class TimeSeriesTest {
    private final TimeSeries series = new TimeSeries();

    @Test
    void slidingIntervalsCoverOnlyTheMeasuredSeconds() {
        long[] latenciesMs = {90, 1, 2, 30, 4, 90};
        for (int second = 0; second < latenciesMs.length; second++) {
            recordSale(second, latenciesMs[second], false);
        }
        Window window = Window.of(0, Duration.ofSeconds(1), Duration.ofSeconds(4));

        assertThat(series.listSlidingIntervals(window, Duration.ofSeconds(2)))
                .extracting(interval -> Math.round(interval.getPercentileMs(100)))
                .containsExactly(2L, 30L, 30L);
    }

    @Test
    void borrowPercentilesExcludeCoveredSales() {
        recordSale(0, 2, false);
        recordSale(0, 3, false);
        recordSale(0, 60, true);

        assertThat(series.sumInterval(0, 1).getBorrowPercentileMs(50)).isCloseTo(60, withinPercentage(1));
    }

    private void recordSale(int second, long latencyMs, boolean hasBorrowed) {
        long dueNs = TimeUnit.SECONDS.toNanos(second);
        series.recordSale(
                new Outcome(true, MissingNode.getInstance(), false, hasBorrowed),
                dueNs,
                dueNs,
                dueNs + TimeUnit.MILLISECONDS.toNanos(latencyMs));
    }
}
