package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;
import java.util.function.LongFunction;

/** The outputs that wait for the backup of an index. Confined to the event loop. */
final class OutputWaiters {
    private record Waiter(long index, CompletableFuture<Void> result, EventLoop.Timer timeout) {}

    private final EventLoop loop;
    private final LongFunction<String> timeoutReason;
    private final DoubleConsumer waitDurations;
    private final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::index));

    OutputWaiters(NodeContext context, LongFunction<String> timeoutReason) {
        this.loop = context.loop();
        this.timeoutReason = timeoutReason;
        this.waitDurations = context.metrics()
                .createDurationHistogram("escrow_backup_wait_seconds", "How long an output waited for the backup.");
    }

    CompletableFuture<Void> addWaiter(long index, long timeoutMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        long startTimeMs = loop.getMonotonicTimeMs();
        result.whenComplete((_, _) -> waitDurations.accept((loop.getMonotonicTimeMs() - startTimeMs) / 1_000.0));
        EventLoop.Timer timeout = loop.schedule(timeoutMs, () -> {
            result.completeExceptionally(new BackupUnavailableException(timeoutReason.apply(timeoutMs)));
            while (!waiters.isEmpty() && waiters.element().result().isDone()) {
                waiters.remove();
            }
        });
        waiters.add(new Waiter(index, result, timeout));
        return result;
    }

    /** Returns 0 if no output waits. */
    long getMinIndex() {
        return waiters.isEmpty() ? 0 : waiters.element().index();
    }

    void releaseThrough(long index) {
        while (!waiters.isEmpty() && getMinIndex() <= index) {
            removeWaiter().complete(null);
        }
    }

    void failAll(String reason) {
        while (!waiters.isEmpty()) {
            removeWaiter().completeExceptionally(new BackupUnavailableException(reason));
        }
    }

    private CompletableFuture<Void> removeWaiter() {
        Waiter waiter = waiters.remove();
        waiter.timeout().cancel();
        return waiter.result();
    }
}
