package com.valmere.escrow.simulator;

/**
 * The quality of one direction of a link.
 *
 * @param jitterUs the largest random addition to {@code latencyUs}; it does not reorder messages
 * @param reorderProbability the share of messages that are held for up to {@code maxReorderDelayMs}; every duplicate is
 */
public record LinkConditions(
        long latencyUs,
        long jitterUs,
        long bytesPerSecond,
        double lossProbability,
        double duplicateProbability,
        double reorderProbability,
        long maxReorderDelayMs) {
    /** A faultless 1 Gbit/s link with a round trip of about 0.3 ms. */
    public static final LinkConditions LOCAL = new LinkConditions(100, 100, 125_000_000, 0, 0, 0, 0);

    public LinkConditions withRoundTripMs(long roundTripMs) {
        return new LinkConditions(
                roundTripMs * Simulator.MICROS_PER_MILLI / 2,
                jitterUs,
                bytesPerSecond,
                lossProbability,
                duplicateProbability,
                reorderProbability,
                maxReorderDelayMs);
    }

    public LinkConditions withBytesPerSecond(long rate) {
        return new LinkConditions(
                latencyUs,
                jitterUs,
                rate,
                lossProbability,
                duplicateProbability,
                reorderProbability,
                maxReorderDelayMs);
    }

    /** Loses, duplicates and reorders messages, each with {@code probability}. */
    public LinkConditions withFaults(double probability, long maxDelayMs) {
        return new LinkConditions(
                latencyUs, jitterUs, bytesPerSecond, probability, probability, probability, maxDelayMs);
    }
}
