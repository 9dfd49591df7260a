package com.valmere.escrow.runtime;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The one thread on which a node's logic runs, and its clocks. An exception that escapes a task halts the node.
 *
 * <p>{@link #execute} and the clocks may be called from any thread. {@link #execute} never runs its task inline.
 */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Returns the time for leases and timeouts. Its origin is arbitrary, and differs between processes. */
    long getMonotonicTimeMs();

    /** Returns Unix time, for dating records. It may jump in either direction. */
    long getWallTimeMs();

    /** Returns the CPU time that this loop's thread has used. It does not advance in a pause, or in a wait for a disk. */
    long getCpuTimeMs();

    /** Returns the CPU time of all the process's threads. */
    long getProcessCpuTimeMs();

    Timer schedule(long delayMs, Runnable task);

    /** Runs {@code task} every {@code intervalMs}, first after one interval. */
    Timer scheduleRepeatedly(long intervalMs, Runnable task);

    /** Runs blocking or long work on another thread. The future completes on this loop. */
    <T> CompletableFuture<T> runInBackground(Callable<T> task);

    /**
     * Like {@link #runInBackground}, for the write and fsync on which a commit waits. It never queues behind background
     * work, and runs at the priority of the loop.
     *
     * @param isAwaited is read on another thread after the write. If it is false, the result may wait until the loop next wakes.
     */
    default <T> CompletableFuture<T> runLogWrite(Callable<T> write, BooleanSupplier isAwaited) {
        return runInBackground(write);
    }

    /** Stops the node at once, as a crash would. For failures after which no answer can be trusted. */
    void halt(String reason, Throwable cause);
}
