package com.valmere.escrow.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Future combinators on a node's own clock. */
public final class Futures {
    private static final long MAX_PAUSE_MS = 15_000;

    private Futures() {}

    /**
     * Runs one of the callbacks as a task of {@code loop}. A bug in it therefore halts the node, whereas a dependent
     * stage of {@code future} would capture the exception unseen.
     */
    public static <T> void runAfter(
            EventLoop loop, CompletableFuture<T> future, Consumer<T> onSuccess, Runnable onFailure) {
        future.whenComplete(
                (value, failure) -> loop.execute(failure == null ? () -> onSuccess.accept(value) : onFailure));
    }

    /** Starts {@code call} on {@code calleeLoop}. The result completes on {@code callerLoop}. */
    public static <T> CompletableFuture<T> callOnLoop(
            EventLoop calleeLoop, EventLoop callerLoop, Supplier<CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(call, calleeLoop)
                .thenCompose(future -> future)
                .whenCompleteAsync((_, _) -> {}, callerLoop);
    }

    /** Returns a future that completes on {@code loop} after {@code delayMs}. */
    public static CompletableFuture<Void> createTimer(EventLoop loop, long delayMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.schedule(delayMs, () -> result.complete(null));
        return result;
    }

    /** Completes as {@code future} does, or with {@code fallback} after {@code timeoutMs}. */
    public static <T> CompletableFuture<T> awaitOrElse(
            EventLoop loop, CompletableFuture<T> future, long timeoutMs, T fallback) {
        CompletableFuture<T> result = future.copy();
        EventLoop.Timer timeout = loop.schedule(timeoutMs, () -> result.complete(fallback));
        return result.whenComplete((_, _) -> timeout.cancel());
    }

    /** Waits for all of {@code futures}, and fails if any of them did. */
    public static <T> CompletableFuture<List<T>> awaitAll(Stream<CompletableFuture<T>> futures) {
        List<CompletableFuture<T>> list = futures.toList();
        return CompletableFuture.allOf(list.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> list.stream().map(CompletableFuture::join).toList());
    }

    /**
     * Runs {@code round} indefinitely, for at most a quarter of the time. The next one also waits for {@code
     * intervalMs}, unless the last one completed with true to say that work is left.
     */
    public static void repeatThrottled(EventLoop loop, long intervalMs, Supplier<CompletableFuture<Boolean>> round) {
        long startTimeMs = loop.getMonotonicTimeMs();
        round.get().exceptionally(_ -> false).thenAccept(hasMore -> {
            long pauseMs = Math.max(hasMore ? 0 : intervalMs, 3 * (loop.getMonotonicTimeMs() - startTimeMs));
            loop.schedule(Math.min(pauseMs, MAX_PAUSE_MS), () -> repeatThrottled(loop, intervalMs, round));
        });
    }

    /** Removes the {@link CompletionException} in which a dependent stage receives a failure. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        return failure instanceof CompletionException && cause != null ? cause : failure;
    }

    public static String describeFailure(Throwable failure) {
        Throwable cause = unwrapFailure(failure);
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }
}
