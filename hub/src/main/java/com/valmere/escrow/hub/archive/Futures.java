package com.valmere.escrow.hub.archive;

import com.valmere.escrow.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Future combinators on a node's own clock. */
final class Futures {
    private Futures() {}

    static CompletableFuture<Void> delay(EventLoop loop, long delayMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        loop.schedule(delayMs, () -> result.complete(null));
        return result;
    }

    /** Completes as {@code future} does, or with {@code fallback} after {@code timeoutMs}. */
    static <T> CompletableFuture<T> awaitOrElse(
            EventLoop loop, CompletableFuture<T> future, long timeoutMs, T fallback) {
        CompletableFuture<T> result = future.copy();
        EventLoop.Timer timeout = loop.schedule(timeoutMs, () -> result.complete(fallback));
        return result.whenComplete((_, _) -> timeout.cancel());
    }

    /** Waits for all of {@code futures}, and fails if any of them did. */
    static <T> CompletableFuture<List<T>> awaitAll(Stream<CompletableFuture<T>> futures) {
        List<CompletableFuture<T>> list = futures.toList();
        return CompletableFuture.allOf(list.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> list.stream().map(CompletableFuture::join).toList());
    }

    static String describeFailure(Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        return cause.getMessage() == null ? cause.toString() : cause.getMessage();
    }
}
