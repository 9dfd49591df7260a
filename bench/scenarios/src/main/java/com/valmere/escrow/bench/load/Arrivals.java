package com.valmere.escrow.bench.load;

import java.util.SplittableRandom;

/** The send times and the till count of one till group. A store's rate is divided among {@code groupCount} groups. */
final class Arrivals {
    static final long NEVER = Long.MAX_VALUE;

    /** When all are busy, arrivals wait, and their latency includes the wait. */
    private static final int MAX_OPEN_LOOP_TILL_COUNT = 512;

    final int store;
    final int group;
    final int tillCount;

    private final boolean isOpenLoop;
    private final long endNs;
    private final SplittableRandom random;
    private final double meanIntervalNs;
    private long remainingCount;
    private long nextTimeNs;

    Arrivals(Load load, int store, int group, int groupCount) {
        this.store = store;
        this.group = group;
        this.endNs = load.window().endNs();
        this.random = load.traffic().createRandom(store, -1 - group);
        this.isOpenLoop = load.pacing() instanceof Pacing.OpenLoop;
        switch (load.pacing()) {
            case Pacing.OpenLoop open -> {
                tillCount = MAX_OPEN_LOOP_TILL_COUNT;
                meanIntervalNs = 1e9 * groupCount / open.operationsPerSecond().applyAsDouble(store);
                remainingCount = Long.MAX_VALUE;
            }
            case Pacing.ClosedLoop closed -> {
                tillCount = Math.ceilDiv(closed.tillCount() - group, groupCount);
                meanIntervalNs = 0;
                remainingCount = Math.ceilDiv(closed.operationCount().applyAsLong(store) - group, groupCount);
            }
        }
        nextTimeNs = addInterval(load.window().startNs());
    }

    /** Returns when the next operation is due, or {@link #NEVER}. */
    long peekTimeNs(long nowNs) {
        long timeNs = getIntendedTimeNs(nextTimeNs, nowNs);
        return remainingCount > 0 && timeNs < endNs ? timeNs : NEVER;
    }

    void advanceSchedule() {
        remainingCount--;
        nextTimeNs = addInterval(nextTimeNs);
    }

    /** Returns the time from which the latency of an operation counts that was due at {@code dueNs}. */
    long getIntendedTimeNs(long dueNs, long nowNs) {
        return isOpenLoop ? dueNs : Math.max(dueNs, nowNs);
    }

    boolean drawBoolean(double probability) {
        return random.nextDouble() < probability;
    }

    private long addInterval(long timeNs) {
        return timeNs + (long) Math.min(meanIntervalNs * random.nextExponential(), (double) (endNs - timeNs));
    }
}
