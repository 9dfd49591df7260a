package com.valmere.escrow.runtime;

/**
 * The timers of the escrow protocol. No quantity depends on them.
 *
 * @param reportIntervalMs how often a store reports, besides at once for a borrow, a credit or a directive
 * @param leaseMs how long a store stays connected after sending a report that the shard answered
 * @param sessionTimeoutMs how long a shard waits for a report, or for a directive to be applied
 * @param reclaimDelayMs how long a session is partitioned before its slices may be reclaimed
 * @param borrowTimeoutMs how long a sale waits for a borrow
 */
public record Timeouts(
        long reportIntervalMs, long leaseMs, long sessionTimeoutMs, long reclaimDelayMs, long borrowTimeoutMs) {
    public static final Timeouts DEFAULT = new Timeouts(500, 3_000, 5_000, 10_000, 1_000);

    /** Returns how long a store waits for an answer before it tries another path to the hubs. */
    public long getSilenceTimeoutMs() {
        return leaseMs / 3;
    }
}
