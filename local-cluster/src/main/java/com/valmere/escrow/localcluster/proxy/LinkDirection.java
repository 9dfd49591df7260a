package com.valmere.escrow.localcluster.proxy;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The conditions of one direction of one route. */
record LinkDirection(
        boolean isBlocked, long delayNanos, @Nullable RateLimiter limiter) {
    /** What a connection may queue at a blocked or saturated link before its sender is stalled. */
    static final int BUFFER_SIZE_BYTES = 64 << 10;

    private static final int UNLIMITED_WINDOW_BYTES = 8 << 20;
    private static final int MIN_SEGMENT_SIZE_BYTES = 1_500;
    private static final long SEGMENT_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Returns the most bytes of one connection that are queued or in flight. */
    long getWindowBytes() {
        if (isBlocked) {
            return BUFFER_SIZE_BYTES;
        }
        return limiter == null ? UNLIMITED_WINDOW_BYTES : BUFFER_SIZE_BYTES + limiter.getCapacityBytes(delayNanos);
    }

    /** Returns the most bytes that arrive together, so that a slow link delivers a steady stream. */
    int getSegmentSizeBytes() {
        return limiter == null
                ? Integer.MAX_VALUE
                : Math.clamp(
                        limiter.getCapacityBytes(SEGMENT_DURATION_NANOS), MIN_SEGMENT_SIZE_BYTES, Integer.MAX_VALUE);
    }

    /** Sends {@code sizeBytes} over the link, and returns the time at which they leave it. */
    long reserveArrival(int sizeBytes, long nowNanos) {
        return delayNanos + (limiter == null ? nowNanos : limiter.reserveTransmission(sizeBytes, nowNanos));
    }
}
