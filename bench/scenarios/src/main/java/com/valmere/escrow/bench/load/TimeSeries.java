package com.valmere.escrow.bench.load;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** The sales of each second on the chain's clock, by when they were due, warm-up included. Not thread-safe. */
public record TimeSeries(Map<Long, Interval> seconds) {
    /** The sales of one second or more. */
    public static final class Interval {
        private static final int SIGNIFICANT_DIGITS = 2;

        @JsonProperty
        private Histogram latenciesUs = new Histogram(SIGNIFICANT_DIGITS);

        @JsonProperty
        private Histogram coveredLatenciesUs = new Histogram(SIGNIFICANT_DIGITS);

        @JsonProperty
        private long refusalCount;

        @JsonProperty
        private long borrowCount;

        @JsonProperty
        private long maxSendDelayUs;

        @JsonProperty
        private long totalSendDelayUs;

        public long countSales() {
            return latenciesUs.getTotalCount();
        }

        public long getRefusalCount() {
            return refusalCount;
        }

        public long getBorrowCount() {
            return borrowCount;
        }

        /** Returns the most that a generator sent a sale late. It is part of that sale's latency. */
        public long getMaxSendDelayUs() {
            return maxSendDelayUs;
        }

        public double computeMeanSendDelayMs() {
            return (double) totalSendDelayUs / 1_000 / (double) Math.max(1, countSales());
        }

        public double getPercentileMs(double percentile) {
            return latenciesUs.getValueAtPercentile(percentile) / 1_000.0;
        }

        /** The same for the sales that did not borrow. */
        public double getCoveredPercentileMs(double percentile) {
            return coveredLatenciesUs.getValueAtPercentile(percentile) / 1_000.0;
        }

        /** The same for the sales that borrowed. */
        public double getBorrowPercentileMs(double percentile) {
            Histogram borrowLatenciesUs = latenciesUs.copy();
            borrowLatenciesUs.subtract(coveredLatenciesUs);
            return borrowLatenciesUs.getValueAtPercentile(percentile) / 1_000.0;
        }

        private void addAll(Interval other) {
            coveredLatenciesUs.add(other.coveredLatenciesUs);
            latenciesUs.add(other.latenciesUs);
            refusalCount += other.refusalCount;
            borrowCount += other.borrowCount;
            totalSendDelayUs += other.totalSendDelayUs;
            maxSendDelayUs = Math.max(maxSendDelayUs, other.maxSendDelayUs);
        }
    }

    public TimeSeries() {
        this(new HashMap<>());
    }

    /** Returns the sum of the seconds that overlap the time from {@code startNs} until before {@code endNs}. */
    public Interval sumInterval(long startNs, long endNs) {
        Interval sum = new Interval();
        seconds.forEach((second, interval) -> {
            if (TimeUnit.SECONDS.toNanos(second + 1) > startNs && TimeUnit.SECONDS.toNanos(second) < endNs) {
                sum.addAll(interval);
            }
        });
        return sum;
    }

    /** Returns every interval of {@code length} in the measured part of {@code window}, one second apart. */
    public List<Interval> listSlidingIntervals(Window window, Duration length) {
        long lastStartNs = Math.max(window.measuredFromNs(), window.endNs() - length.toNanos());
        return LongStream.iterate(
                        window.measuredFromNs(),
                        startNs -> startNs <= lastStartNs,
                        startNs -> startNs + TimeUnit.SECONDS.toNanos(1))
                .mapToObj(startNs -> sumInterval(startNs, startNs + length.toNanos()))
                .toList();
    }

    void recordSale(Outcome outcome, long intendedNs, long sentNs, long answeredNs) {
        Interval interval = getSecond(TimeUnit.NANOSECONDS.toSeconds(intendedNs));
        long latencyUs = TimeUnit.NANOSECONDS.toMicros(answeredNs - intendedNs);
        interval.latenciesUs.recordValue(latencyUs);
        if (!outcome.hasWaitedForBorrow()) {
            interval.coveredLatenciesUs.recordValue(latencyUs);
        }
        interval.refusalCount += outcome.isAccepted() ? 0 : 1;
        interval.borrowCount += outcome.hasWaitedForBorrow() ? 1 : 0;
        long sendDelayUs = TimeUnit.NANOSECONDS.toMicros(sentNs - intendedNs);
        interval.totalSendDelayUs += sendDelayUs;
        interval.maxSendDelayUs = Math.max(interval.maxSendDelayUs, sendDelayUs);
    }

    void addAll(TimeSeries other) {
        other.seconds.forEach((second, interval) -> getSecond(second).addAll(interval));
    }

    private Interval getSecond(long second) {
        return seconds.computeIfAbsent(second, _ -> new Interval());
    }
}
