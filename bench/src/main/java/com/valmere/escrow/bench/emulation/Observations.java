package com.valmere.escrow.bench.emulation;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Recorder;

/**
 * What all emulated stores saw. Thread-safe.
 *
 * @param borrowTimesMs from a borrow to its grant or denial
 * @param leaseAgesMs the age of each live session's lease, sampled at every report interval
 * @param expiryCount the sessions that a shard expired although their store was not cut off
 */
public record Observations(Recorder borrowTimesMs, Recorder leaseAgesMs, LongAdder expiryCount) {
    private static final int SIGNIFICANT_DIGITS = 3;

    Observations() {
        this(new Recorder(SIGNIFICANT_DIGITS), new Recorder(SIGNIFICANT_DIGITS), new LongAdder());
    }
}
