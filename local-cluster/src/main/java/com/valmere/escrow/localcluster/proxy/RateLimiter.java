package com.valmere.escrow.localcluster.proxy;

/** One direction of a link of limited capacity, which sends bytes in arrival order. Thread-safe. */
final class RateLimiter {
    private final double bytesPerNano;
    private long idleAtNanos = System.nanoTime();

    RateLimiter(double rateMbitPerSecond) {
        bytesPerNano = rateMbitPerSecond * 1e6 / Byte.SIZE / 1e9;
    }

    /** Queues {@code sizeBytes} behind all earlier bytes, and returns the time at which the last of them is sent. */
    synchronized long reserveTransmission(int sizeBytes, long nowNanos) {
        idleAtNanos = nowNanos + Math.max(0, idleAtNanos - nowNanos) + (long) (sizeBytes / bytesPerNano);
        return idleAtNanos;
    }

    long getCapacityBytes(long durationNanos) {
        return (long) (bytesPerNano * durationNanos);
    }
}
