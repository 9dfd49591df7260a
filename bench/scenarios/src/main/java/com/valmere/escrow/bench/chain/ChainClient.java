package com.valmere.escrow.bench.chain;

import com.valmere.escrow.client.failover.Scheduler;
import com.valmere.escrow.runtime.NodeId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One thread's connection to a {@link Chain}, and its clock. Any thread may call these methods. Tasks run, and futures
 * complete, on the client's own thread, never inline.
 */
public interface ChainClient extends Scheduler {
    /** Returns monotonic time. On real processes it starts from Unix time, so that machines can share a start time. */
    @Override
    long getTimeNs();

    /** Sends {@code call} once. The future fails if the node is down; it may never complete if the node is silent. */
    CompletableFuture<Reply> send(NodeId node, Call call);

    /** Returns {@code future}, and fails it if it is incomplete after {@code timeout}. */
    default <T> CompletableFuture<T> failAfter(Duration timeout, CompletableFuture<T> future) {
        // The timer outlives the future, and must not keep its result in memory.
        AtomicReference<@Nullable CompletableFuture<T>> pending = new AtomicReference<>(future);
        future.whenComplete((_, _) -> pending.set(null));
        schedule(timeout.toNanos(), () -> {
            CompletableFuture<T> incomplete = pending.get();
            if (incomplete != null) {
                incomplete.completeExceptionally(new TimeoutException("no answer in " + timeout.toSeconds() + " s"));
            }
        });
        return future;
    }
}
