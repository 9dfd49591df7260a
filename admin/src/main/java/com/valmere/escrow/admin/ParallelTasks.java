package com.valmere.escrow.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs blocking calls on a bounded number of threads. The first failure, in input order, cancels the rest.
 *
 * <p>Virtual threads can deadlock here: those that wait for one class to load pin every carrier thread.
 */
public final class ParallelTasks {
    private ParallelTasks() {}

    /** Starts the tasks in the order of {@code inputs}, and returns their results in that order. */
    public static <T, R> List<R> mapAll(Collection<T> inputs, int threadCount, Function<T, R> task) {
        try (ExecutorService executor = Executors.newFixedThreadPool(
                threadCount, Thread.ofPlatform().daemon().factory())) {
            List<Future<R>> futures = inputs.stream()
                    .map(input -> executor.submit(() -> task.apply(input)))
                    .toList();
            try {
                List<R> results = new ArrayList<>();
                for (Future<R> future : futures) {
                    results.add(future.get());
                }
                return results;
            } catch (ExecutionException e) {
                throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
            } catch (InterruptedException e) {
                throw CommandException.ofInterruption(e);
            } finally {
                executor.shutdownNow();
            }
        }
    }

    public static <T> void runAll(Collection<T> inputs, int threadCount, Consumer<T> task) {
        mapAll(inputs, threadCount, input -> {
            task.accept(input);
            return input;
        });
    }
}
