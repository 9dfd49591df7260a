package com.valmere.escrow.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts asynchronous tasks in order, a limited number at a time. Confined to the event loop. */
public final class TaskQueue {
    private final int maxRunningCount;
    private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
    private int runningCount;
    private boolean isStarting;

    public TaskQueue(int maxRunningCount) {
        this.maxRunningCount = maxRunningCount;
    }

    /** The task counts as running until its future completes. */
    public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<T> result = start.thenCompose(_ -> task.get());
        waitingTasks.add(() -> start.complete(null));
        result.whenComplete((_, _) -> {
            runningCount--;
            startWaitingTasks();
        });
        startWaitingTasks();
        return result;
    }

    /** Like {@link #submit}, but fails at once if {@code maxWaitingCount} tasks wait already. */
    public <T> CompletableFuture<T> submitUnlessFull(int maxWaitingCount, Supplier<CompletableFuture<T>> task) {
        return waitingTasks.size() < maxWaitingCount
                ? submit(task)
                : CompletableFuture.failedFuture(new OverloadedException(maxWaitingCount + " tasks are waiting"));
    }

    private void startWaitingTasks() {
        // A task that completes at once calls this method again. The flag turns that recursion into iteration.
        if (isStarting) {
            return;
        }
        isStarting = true;
        while (runningCount < maxRunningCount && !waitingTasks.isEmpty()) {
            runningCount++;
            waitingTasks.remove().run();
        }
        isStarting = false;
    }
}
