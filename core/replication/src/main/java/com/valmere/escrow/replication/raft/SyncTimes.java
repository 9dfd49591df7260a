package com.valmere.escrow.replication.raft;

import java.util.Arrays;

/** The durations of a log's last fsyncs. Confined to the event loop. */
final class SyncTimes {
    private static final int RECENT_COUNT = 8;
    private static final int RETAINED_COUNT = 64;
    private static final long MIN_STALL_MS = 32;

    private final long[] durationsMs = new long[RETAINED_COUNT];
    private int nextIndex;
    private int stallCount;
    private long lowerBoundMs;
    private long upperBoundMs;

    /** Returns a duration that is high only if the disk is persistently slow, or stalls often. */
    long getLowerBoundMs() {
        return lowerBoundMs;
    }

    /** Returns a duration that is low only if the disk is reliably fast. */
    long getUpperBoundMs() {
        return upperBoundMs;
    }

    int getStallCount() {
        return stallCount;
    }

    /** Returns whether the lower bound comes from repeated stalls, between which the disk is faster. */
    boolean isStallingRepeatedly() {
        return lowerBoundMs > 0 && lowerBoundMs == getRepeatedStallMs();
    }

    void recordDuration(long durationMs) {
        stallCount += (durationMs >= MIN_STALL_MS ? 1 : 0) - (durationsMs[nextIndex] >= MIN_STALL_MS ? 1 : 0);
        durationsMs[nextIndex] = durationMs;
        long minMs = durationMs;
        long maxMs = durationMs;
        for (int age = 1; age < RECENT_COUNT; age++) {
            long earlierMs = durationsMs[Math.floorMod(nextIndex - age, RETAINED_COUNT)];
            minMs = Math.min(minMs, earlierMs);
            maxMs = Math.max(maxMs, earlierMs);
        }
        nextIndex = (nextIndex + 1) % RETAINED_COUNT;
        long stallMs = getRepeatedStallMs();
        lowerBoundMs = Math.max(minMs, stallMs);
        upperBoundMs = Math.max(maxMs, stallMs);
    }

    /** A throttled disk alternates between fast fsyncs and stalls. Returns 0 for fewer than {@link #RECENT_COUNT} stalls. */
    private long getRepeatedStallMs() {
        return stallCount < RECENT_COUNT
                ? 0
                : Arrays.stream(durationsMs).sorted().toArray()[RETAINED_COUNT - RECENT_COUNT];
    }
}
