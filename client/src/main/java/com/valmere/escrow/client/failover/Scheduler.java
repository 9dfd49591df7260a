package com.valmere.escrow.client.failover;

/** A monotonic clock, and one thread that runs tasks by it. A simulation supplies virtual time. */
public interface Scheduler {
    long getTimeNs();

    /** Runs {@code task} after {@code delayNs}, which may be negative, and never inline. Any thread may call it. */
    void schedule(long delayNs, Runnable task);
}
