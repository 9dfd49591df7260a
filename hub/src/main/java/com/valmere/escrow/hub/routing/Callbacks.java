package com.valmere.escrow.hub.routing;

import com.valmere.escrow.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Joins futures to the event loop. */
public final class Callbacks {
    private Callbacks() {}

    /**
     * Runs one of the callbacks as a task of {@code loop}. A bug in it therefore halts the node, whereas a dependent
     * stage of {@code future} would capture the exception unseen.
     */
    public static <T> void runAfter(
            EventLoop loop, CompletableFuture<T> future, Consumer<T> onSuccess, Runnable onFailure) {
        future.whenComplete(
                (value, failure) -> loop.execute(failure == null ? () -> onSuccess.accept(value) : onFailure));
    }

    /** Returns a future that completes on {@code loop} after {@code delayMs}. */
    public static CompletableFuture<Void> delay(EventLoop loop, long delayMs) {
        CompletableFuture<Void> timer = new CompletableFuture<>();
        loop.schedule(delayMs, () -> timer.complete(null));
        return timer;
    }
}
