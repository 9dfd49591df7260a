package com.valmere.escrow.allowances;

import java.util.random.RandomGenerator;

/**
 * How a node merges the files of an allowance table. journal/reconnection.md has the measurements.
 *
 * @param maxSizeRatio adjacent files are merged once they are at most this many times larger than all newer ones together
 * @param countsShardKeys whether a merged page has the smaller of the two kinds of {@link KeyGaps}, which takes longer
 * @param minDelayMs a merge that has become due waits for a random time of at least this, and at most three times this
 */
record MergeSettings(int maxSizeRatio, int maxSupersededFileCount, boolean countsShardKeys, long minDelayMs) {
    /**
     * Keeps small what the stores fetch. One that lags beyond the {@link SupersededFiles}, about a quarter of an hour, must
     * fetch a whole merged file, so the ratio also bounds what it fetches in excess.
     */
    static final MergeSettings HUB = new MergeSettings(4, 32, true, 0);

    /**
     * Spares the CPU that the tills need. After the delay a reconnection has ended, all that it has fetched takes one pass, and
     * the nodes of a machine do not merge at once. A store's nodes do not lag behind each other.
     */
    static final MergeSettings STORE = new MergeSettings(1, 0, false, 30_000);

    long drawDelayMs(RandomGenerator random) {
        return minDelayMs == 0 ? 0 : random.nextLong(minDelayMs, 3 * minDelayMs);
    }
}
