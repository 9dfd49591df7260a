package com.valmere.escrow.cluster.node;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Detects the start and the end of a high load from the growth of a store's event log, which the leader and the
 * followers see alike. A long backlog counts too, because a reconnection allocates as much in its first seconds.
 * Confined to the event loop.
 */
final class LoadMonitor implements Runnable {
    static final long SAMPLE_INTERVAL_MS = 1_000;

    private static final long HIGH_LOAD_EVENTS_PER_SAMPLE = 4_000;

    /** A quarter of an hour at the peak rate. */
    private static final long LONG_BACKLOG_EVENT_COUNT = 30_000;

    /** One sample is not enough: a snapshot's installation or a catch-up makes the position jump. */
    private static final int START_SAMPLE_COUNT = 2;

    private static final int END_SAMPLE_COUNT = 10;

    private final LongSupplier position;
    private final LongSupplier backlogEventCount;
    private final Consumer<Boolean> changeListener;
    private long previousPosition;
    private boolean isHighLoad;

    /** The consecutive samples that contradict {@link #isHighLoad}. */
    private int contrarySampleCount;

    /** @param changeListener receives each new value of {@link #isHighLoad} */
    LoadMonitor(LongSupplier position, LongSupplier backlogEventCount, Consumer<Boolean> changeListener) {
        this.position = position;
        this.backlogEventCount = backlogEventCount;
        this.changeListener = changeListener;
        this.previousPosition = position.getAsLong();
    }

    boolean isHighLoad() {
        return isHighLoad;
    }

    @Override
    public void run() {
        long currentPosition = position.getAsLong();
        boolean isHighSample = currentPosition - previousPosition >= HIGH_LOAD_EVENTS_PER_SAMPLE
                || backlogEventCount.getAsLong() >= LONG_BACKLOG_EVENT_COUNT;
        previousPosition = currentPosition;
        contrarySampleCount = isHighSample == isHighLoad ? 0 : contrarySampleCount + 1;
        if (contrarySampleCount == (isHighLoad ? END_SAMPLE_COUNT : START_SAMPLE_COUNT)) {
            contrarySampleCount = 0;
            isHighLoad = isHighSample;
            changeListener.accept(isHighLoad);
        }
    }
}
