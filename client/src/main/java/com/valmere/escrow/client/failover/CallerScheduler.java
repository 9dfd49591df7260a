package com.valmere.escrow.client.failover;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;

/** Runs tasks on the thread that waits for their result, so that a blocking client needs no thread of its own. */
final class CallerScheduler implements Scheduler {
    private record Task(long dueNs, Runnable action) implements Delayed {
        @Override
        public long getDelay(TimeUnit unit) {
            return unit.convert(dueNs - System.nanoTime(), TimeUnit.NANOSECONDS);
        }

        @Override
        public int compareTo(Delayed other) {
            return Long.signum(dueNs - ((Task) other).dueNs);
        }
    }

    private final DelayQueue<Task> tasks = new DelayQueue<>();

    @Override
    public long getTimeNs() {
        return System.nanoTime();
    }

    @Override
    public void schedule(long delayNs, Runnable task) {
        tasks.add(new Task(getTimeNs() + delayNs, task));
    }

    /** Runs tasks until one of them completes {@code result}, and rethrows an unchecked exception with which it fails. */
    <T> T awaitResult(CompletableFuture<T> result) throws InterruptedException {
        while (!result.isDone()) {
            tasks.take().action().run();
        }
        try {
            return result.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
