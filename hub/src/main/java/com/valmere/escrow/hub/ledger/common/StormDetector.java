package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.LedgerImage;

/**
 * Detects a storm: so many backlogs that merging them takes most of the node's CPU time. Work that can wait a few seconds
 * yields to them. It is a leaky bucket that drains by ticks, so an election or a slow commit does not end the storm.
 */
public final class StormDetector {
    /** About five stores' backlogs on one shard of eight. */
    private static final long MIN_STORM_KEY_COUNT = 100_000;

    /** A tenth of what a shard can merge between two ticks. */
    private static final long DRAINED_KEYS_PER_TICK = 20_000;

    /** A storm ends eight ticks after its last backlog. Stores repeat theirs to a new leader in less. */
    private static final long MAX_KEY_COUNT = MIN_STORM_KEY_COUNT + 8 * DRAINED_KEYS_PER_TICK;

    private long keyCount;

    /** Call when keys of a backlog are staged, and when they are merged. */
    public void addBacklogKeys(int count) {
        keyCount = Math.min(MAX_KEY_COUNT, keyCount + count);
    }

    public void countTick() {
        keyCount = Math.max(0, keyCount - DRAINED_KEYS_PER_TICK);
    }

    public boolean isStorm() {
        return keyCount > MIN_STORM_KEY_COUNT;
    }

    public void saveTo(LedgerImage.Builder image) {
        image.setRecentBacklogKeyCount(keyCount);
    }

    public void restoreFrom(LedgerImage image) {
        keyCount = image.getRecentBacklogKeyCount();
    }
}
