package com.valmere.escrow.cluster.node;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Classifies a store node's load by the growth of its event log, which the leader and the followers see alike. Confined
 * to the event loop.
 */
final class LoadMonitor implements Runnable {
    /** In ascending order of allocation. */
    enum Level {
        NORMAL,
        /** A follower of a busy leader, or a node with a long backlog, whose reconnection allocates as much. */
        ELEVATED,
        /** A leader that serves thousands of sales a second. */
        HIGH
    }

    static final long SAMPLE_INTERVAL_MS = 1_000;

    private static final long HIGH_LOAD_EVENTS_PER_SAMPLE = 4_000;

    /** A quarter of an hour at the peak rate. */
    private static final long LONG_BACKLOG_EVENT_COUNT = 30_000;

    /** One sample is not enough: a snapshot's installation or a catch-up makes the position jump. */
    private static final int RISE_SAMPLE_COUNT = 2;

    /** A fall costs a pause, which should not hit the rest of a storm, or be paid again when the load returns. */
    private static final int FALL_SAMPLE_COUNT = 120;

    private final LongSupplier position;
    private final LongSupplier backlogEventCount;
    private final BooleanSupplier isLeader;
    private final Consumer<Level> changeListener;
    private long previousPosition;
    private Level level = Level.NORMAL;
    private Level sampledLevel = Level.NORMAL;

    /** The consecutive samples at {@link #sampledLevel}. */
    private long sampleCount;

    LoadMonitor(
            LongSupplier position,
            LongSupplier backlogEventCount,
            BooleanSupplier isLeader,
            Consumer<Level> changeListener) {
        this.position = position;
        this.backlogEventCount = backlogEventCount;
        this.isLeader = isLeader;
        this.changeListener = changeListener;
        this.previousPosition = position.getAsLong();
    }

    Level getLevel() {
        return level;
    }

    @Override
    public void run() {
        Level sample = sampleLevel();
        sampleCount = sample == sampledLevel ? sampleCount + 1 : 1;
        sampledLevel = sample;
        if (sample != level && sampleCount >= (sample.compareTo(level) > 0 ? RISE_SAMPLE_COUNT : FALL_SAMPLE_COUNT)) {
            level = sample;
            changeListener.accept(level);
        }
    }

    private Level sampleLevel() {
        long eventCount = position.getAsLong() - previousPosition;
        previousPosition += eventCount;
        if (eventCount >= HIGH_LOAD_EVENTS_PER_SAMPLE) {
            return isLeader.getAsBoolean() ? Level.HIGH : Level.ELEVATED;
        }
        return backlogEventCount.getAsLong() >= LONG_BACKLOG_EVENT_COUNT ? Level.ELEVATED : Level.NORMAL;
    }
}
