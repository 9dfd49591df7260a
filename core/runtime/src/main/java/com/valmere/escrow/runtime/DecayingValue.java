package com.valmere.escrow.runtime;

/** A value that halves every {@code halfLifeMs} of a loop's monotonic time. It starts at 0. */
public final class DecayingValue {
    private final EventLoop loop;
    private final double halfLifeMs;
    private double initialValue;
    private long startTimeMs;

    public DecayingValue(EventLoop loop, long halfLifeMs) {
        this.loop = loop;
        this.halfLifeMs = (double) halfLifeMs;
    }

    public double getValue() {
        return initialValue * StrictMath.pow(0.5, Math.max(0, loop.getMonotonicTimeMs() - startTimeMs) / halfLifeMs);
    }

    public void setValue(double value) {
        initialValue = value;
        startTimeMs = loop.getMonotonicTimeMs();
    }
}
