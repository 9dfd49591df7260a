package com.valmere.escrow.client;

import java.time.Duration;

/**
 * Chooses the node that gets a request first: the one that answered last or, if that is a follower, the next. A follower
 * adds a round trip, and may have lost its leadership because it is slow. Thread-safe.
 */
final class PreferredNode {
    /** Limits the attempts that a till wastes on a leader that it cannot reach. */
    private static final long SEARCH_INTERVAL_NS = Duration.ofSeconds(10).toNanos();

    private final int nodeCount;
    private int index;
    private long searchStartNs = System.nanoTime();
    private int skippedNodeCount;

    PreferredNode(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    synchronized int getIndex() {
        return index;
    }

    /** @param firstIndex the value of {@link #getIndex} when the request began */
    synchronized void recordResponse(int firstIndex, int nodeIndex, boolean wasForwarded) {
        if (!wasForwarded) {
            index = nodeIndex;
        } else if (index == firstIndex) {
            index = admitSkip() ? (nodeIndex + 1) % nodeCount : nodeIndex;
        }
    }

    private boolean admitSkip() {
        if (System.nanoTime() - searchStartNs >= SEARCH_INTERVAL_NS) {
            searchStartNs = System.nanoTime();
            skippedNodeCount = 0;
        }
        return ++skippedNodeCount < nodeCount;
    }
}
