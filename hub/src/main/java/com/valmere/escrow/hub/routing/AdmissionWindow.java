package com.valmere.escrow.hub.routing;

/**
 * The cost of one kind of bulk commands that may be in the Raft log at a time. A borrow waits while they are applied, so the
 * window follows their measured duration: a fixed one is too large for cold code, a busy machine or an underestimated cost.
 */
final class AdmissionWindow {
    private static final long BASE_APPLY_TIME_MS = 15;

    /** The weight that the earlier commands keep at each new one. A single duration is too coarse, at a resolution of 1 ms. */
    private static final double HISTORY_WEIGHT = 0.9;

    private final int maxCost;
    private double recentCost;
    private double recentApplyTimeMs;
    private int costLimit;

    AdmissionWindow(int maxCost) {
        this.maxCost = maxCost;
        this.costLimit = maxCost / 4;
    }

    int getCostLimit() {
        return costLimit;
    }

    /** @param commitTimeMs from the command's entry into the log until the end of {@code applyTimeMs} */
    void recordCommand(int cost, long applyTimeMs, long commitTimeMs) {
        recentCost = HISTORY_WEIGHT * recentCost + cost;
        recentApplyTimeMs = HISTORY_WEIGHT * recentApplyTimeMs + (double) applyTimeMs;
        // The second term keeps the event loop half busy when the network or a disk delays the commits.
        double targetApplyTimeMs = BASE_APPLY_TIME_MS + (double) commitTimeMs / 2;
        costLimit = (int) Math.clamp(targetApplyTimeMs * recentCost / recentApplyTimeMs, 1, maxCost);
    }
}
