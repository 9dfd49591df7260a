package com.valmere.escrow.hub.routing;

/**
 * The cost of one kind of commands that may be in the Raft log at a time. A borrow waits while they are applied, so the
 * window follows their measured duration: a fixed one is too large for cold code, a busy machine or an underestimated cost.
 */
final class AdmissionWindow {
    private static final long BASE_APPLY_TIME_MS = 15;

    /** Reached only when a commit takes half a second, as behind a storm's history. The spacing still separates the commands. */
    private static final long MAX_APPLY_TIME_MS = 250;

    /** An upper bound: a command cannot enter while the loop applies another. journal/storm-admission.md has the actual shares. */
    private static final double MAX_LOOP_SHARE = 0.75;

    /** Bounds the effect of a pause on the measured durations. */
    private static final double MAX_SPACING_MS = 100;

    private final int maxCost;
    private double recentCost;
    private double recentApplyTimeMs;
    private int costLimit;

    AdmissionWindow(int maxCost) {
        this.maxCost = maxCost;
        this.costLimit = maxCost / 4;
    }

    /**
     * Returns how long the command after one of {@code cost} waits to enter the log. Commands that entered together would be
     * applied together, and a borrow would wait for all of them on the leader, on a follower, and on the leader again.
     */
    double getSpacingMs(int cost) {
        return recentCost == 0 ? 0 : Math.min(MAX_SPACING_MS, cost * recentApplyTimeMs / recentCost / MAX_LOOP_SHARE);
    }

    int getCostLimit() {
        return costLimit;
    }

    /** @param commitTimeMs from the command's entry into the log until the end of {@code applyTimeMs} */
    void recordCommand(int cost, long applyTimeMs, long commitTimeMs) {
        // A single duration is too coarse at a resolution of 1 ms, so the estimate covers about half of maxCost.
        double weight = Math.max(0.5, 1 - 2.0 * cost / maxCost);
        recentCost = weight * recentCost + cost;
        recentApplyTimeMs = weight * recentApplyTimeMs + (double) applyTimeMs;
        // The second term keeps the event loop half busy when the network or a disk delays the commits.
        double targetApplyTimeMs = Math.min(MAX_APPLY_TIME_MS, BASE_APPLY_TIME_MS + (double) commitTimeMs / 2);
        costLimit = (int) Math.clamp(targetApplyTimeMs * recentCost / recentApplyTimeMs, 1, maxCost);
    }
}
