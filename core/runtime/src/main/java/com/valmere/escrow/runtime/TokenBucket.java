package com.valmere.escrow.runtime;

/** Limits a rate of bytes. A message may overdraw it, because its size is known only once it is built. Not thread-safe. */
public final class TokenBucket {
    private final EventLoop loop;
    private final long bytesPerMs;
    private final long capacityBytes;
    private long availableBytes;
    private long refillTimeMs;

    public TokenBucket(EventLoop loop, long bytesPerMs, long capacityBytes) {
        this.loop = loop;
        this.bytesPerMs = bytesPerMs;
        this.capacityBytes = capacityBytes;
        this.availableBytes = capacityBytes;
        this.refillTimeMs = loop.getMonotonicTimeMs();
    }

    /** Adds the bytes for the time since the last call. */
    public void refill() {
        long nowMs = loop.getMonotonicTimeMs();
        availableBytes = Math.min(capacityBytes, availableBytes + (nowMs - refillTimeMs) * bytesPerMs);
        refillTimeMs = nowMs;
    }

    public void takeBytes(int sizeBytes) {
        availableBytes -= sizeBytes;
    }

    public boolean isEmpty() {
        return availableBytes <= 0;
    }

    /** Returns the time from the last refill until another would make {@link #isEmpty} false. */
    public long getRefillDelayMs() {
        return Math.ceilDiv(1 - availableBytes, bytesPerMs);
    }
}
