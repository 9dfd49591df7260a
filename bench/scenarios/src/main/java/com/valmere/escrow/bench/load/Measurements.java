package com.valmere.escrow.bench.load;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Latencies, in microseconds, and counts of the sales that were due in a load's measured window. Not thread-safe. */
public record Measurements(Map<Latency, Histogram> histograms, Map<Counter, Long> counters, TimeSeries series) {
    private static final int SIGNIFICANT_DIGITS = 3;

    public enum Latency {
        SALE,
        SALE_WITH_BORROW,
        SALE_WITHOUT_BORROW,
        SALE_WHILE_PARTITIONED,
        SALE_IN_RECOVERY,
        /** The time between two consecutive answers to one till group. */
        GAP_BETWEEN_ANSWERS
    }

    public enum Counter {
        SALES_ANSWERED_IN_WINDOW,
        LINES,
        REFUSED_SALES,
        /** Sales refused for lack of points or funds that the chain had. */
        FALSE_BALANCE_REFUSALS,
        /** Redemptions of more than the ledger's balance. A generator does not see what other processes redeem. */
        EXHAUSTED_POINTS_REFUSALS,
        REPLAYS
    }

    public Measurements() {
        this(new EnumMap<>(Latency.class), new EnumMap<>(Counter.class), new TimeSeries());
    }

    public void recordLatency(Latency latency, long durationNs) {
        getHistogram(latency).recordValue(TimeUnit.NANOSECONDS.toMicros(durationNs));
    }

    public long getCount(Latency latency) {
        return getHistogram(latency).getTotalCount();
    }

    public long getCount(Counter counter) {
        return counters.getOrDefault(counter, 0L);
    }

    public long getSalesPerSecond(Duration measuredDuration) {
        return Math.round(1e9 * getCount(Counter.SALES_ANSWERED_IN_WINDOW) / measuredDuration.toNanos());
    }

    /** Returns 0 if nothing was recorded. Percentile 100 is the maximum. */
    public double getPercentileMs(Latency latency, double percentile) {
        return getHistogram(latency).getValueAtPercentile(percentile) / 1_000.0;
    }

    public void add(Counter counter, long count) {
        counters.merge(counter, count, Long::sum);
    }

    public void addAll(Measurements other) {
        series.addAll(other.series);
        other.histograms.forEach((latency, histogram) -> getHistogram(latency).add(histogram));
        other.counters.forEach(this::add);
    }

    private Histogram getHistogram(Latency latency) {
        return histograms.computeIfAbsent(latency, _ -> new Histogram(SIGNIFICANT_DIGITS));
    }
}
