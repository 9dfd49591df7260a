package com.valmere.escrow.bench.load;

import java.time.Duration;

/** The times of a load, on its chain's clock. Answers before {@code measuredFromNs} are checked but not measured. */
public record Window(long startNs, long measuredFromNs, long endNs) {
    public static Window of(long startNs, Duration warmup, Duration duration) {
        return new Window(
                startNs,
                startNs + warmup.toNanos(),
                startNs + warmup.plus(duration).toNanos());
    }

    public Duration toMeasuredDuration() {
        return Duration.ofNanos(endNs - measuredFromNs);
    }

    boolean isMeasured(long timeNs) {
        return timeNs >= measuredFromNs && timeNs < endNs;
    }
}
