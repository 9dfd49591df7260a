package com.valmere.escrow.runtime;

/** A delay that doubles with each use, and starts again from its minimum after a long period without one. */
public final class Backoff {
    private final EventLoop loop;
    private final long minDelayMs;
    private final long maxDelayMs;
    private long delayMs;
    private long endTimeMs = Long.MIN_VALUE;

    public Backoff(EventLoop loop, long minDelayMs, long maxDelayMs) {
        this.loop = loop;
        this.minDelayMs = minDelayMs;
        this.maxDelayMs = maxDelayMs;
    }

    public boolean hasElapsed() {
        return loop.getMonotonicTimeMs() >= endTimeMs;
    }

    public void startDelay() {
        long nowMs = loop.getMonotonicTimeMs();
        delayMs = nowMs - maxDelayMs >= endTimeMs ? minDelayMs : Math.min(2 * delayMs, maxDelayMs);
        endTimeMs = nowMs + delayMs;
    }
}
