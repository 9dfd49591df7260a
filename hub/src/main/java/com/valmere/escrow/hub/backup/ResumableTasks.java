package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Tasks that can outlast the request that starts them. A repeat of that request joins its task. Confined to the event loop. */
final class ResumableTasks<K, R> {
    /** How long a result that no request was waiting for is kept. */
    private static final long RESULT_RETENTION_MS = 10_000;

    private final EventLoop loop;
    private final long waitMs;
    private final Map<K, CompletableFuture<R>> tasks = new HashMap<>();

    ResumableTasks(EventLoop loop, long waitMs) {
        this.loop = loop;
        this.waitMs = waitMs;
    }

    /** Starts the task of {@code key} unless it exists. Completes with its outcome, or with nothing after {@code waitMs}. */
    CompletableFuture<Optional<R>> awaitTask(K key, Supplier<CompletableFuture<R>> starter) {
        CompletableFuture<R> task = tasks.computeIfAbsent(key, _ -> {
            CompletableFuture<R> started = starter.get();
            started.whenComplete((_, _) -> loop.schedule(RESULT_RETENTION_MS, () -> tasks.remove(key, started)));
            return started;
        });
        return Futures.awaitOrElse(loop, task.handle((_, _) -> true), waitMs, false)
                .thenCompose(isDone -> {
                    if (!isDone) {
                        return CompletableFuture.completedFuture(Optional.empty());
                    }
                    tasks.remove(key, task);
                    return task.thenApply(Optional::of);
                });
    }
}
