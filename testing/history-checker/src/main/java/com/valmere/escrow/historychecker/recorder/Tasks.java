package com.valmere.escrow.historychecker.recorder;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Concurrency and random-choice helpers of the recorder and the nemesis. */
public final class Tasks {
    private Tasks() {}

    /** Runs each task on its own thread, waits for all, and rethrows a failure. */
    public static void runConcurrently(List<? extends Runnable> tasks) {
        try (ExecutorService executor =
                Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory())) {
            CompletableFuture.allOf(tasks.stream()
                            .map(task -> CompletableFuture.runAsync(task, executor))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    public static void sleepMs(long durationMs) {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during a sleep", e);
        }
    }

    /** Polls the condition, and returns false if the timeout passes first. */
    public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > timeout.toNanos()) {
                return false;
            }
            sleepMs(100);
        }
        return true;
    }

    public static <T> T pickElement(RandomGenerator random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
