package com.valmere.escrow.client.failover;

import com.valmere.escrow.client.failover.IdempotentRequest.Decision;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Sends one request to equivalent nodes in round-robin order until an attempt finishes it. Only the latest attempt's
 * failure or hedge delay starts another. A hedged attempt is not abandoned, so the first final response wins. Confined
 * to the scheduler's thread.
 */
public final class Failover<R> {
    private final Scheduler scheduler;
    private final Executor completionExecutor;
    private final RetryPolicy policy;
    private final int nodeCount;
    private final IdempotentRequest<R> request;
    private final long startNs;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();
    private int attemptCount;

    private Failover(
            Scheduler scheduler,
            Executor completionExecutor,
            RetryPolicy policy,
            int nodeCount,
            IdempotentRequest<R> request) {
        this.scheduler = scheduler;
        this.completionExecutor = completionExecutor;
        this.policy = policy;
        this.nodeCount = nodeCount;
        this.request = request;
        this.startNs = scheduler.getTimeNs();
    }

    /**
     * Sends the first attempt to the node {@code firstIndex}. Attempts must complete on the thread of {@code scheduler}.
     *
     * @return true once an attempt has finished the request, or false after the policy's timeout
     */
    public static <R> CompletableFuture<Boolean> startRequest(
            Scheduler scheduler, RetryPolicy policy, int nodeCount, int firstIndex, IdempotentRequest<R> request) {
        Failover<R> failover = new Failover<>(scheduler, Runnable::run, policy, nodeCount, request);
        failover.startAttempt(firstIndex);
        return failover.result;
    }

    /** Like {@link #startRequest}, but blocks, and calls {@code request} on this thread. Attempts may complete on any. */
    public static <R> boolean runRequest(
            RetryPolicy policy, int nodeCount, int firstIndex, IdempotentRequest<R> request)
            throws InterruptedException {
        CallerScheduler scheduler = new CallerScheduler();
        Failover<R> failover =
                new Failover<>(scheduler, task -> scheduler.schedule(0, task), policy, nodeCount, request);
        failover.startAttempt(firstIndex);
        return scheduler.awaitResult(failover.result);
    }

    private void startAttempt(int nodeIndex) {
        int attemptNumber = ++attemptCount;
        request.sendAttempt(nodeIndex)
                .handle((response, failure) -> new Attempt<>(attemptNumber, nodeIndex, response, failure))
                .thenAcceptAsync(this::finishAttempt, completionExecutor)
                .exceptionally(failure -> {
                    result.completeExceptionally(failure);
                    return null;
                });
        scheduleHedge(attemptNumber, nodeIndex, getAgeNs());
    }

    private void finishAttempt(Attempt<R> attempt) {
        Decision decision = request.handleAttempt(attempt);
        if (decision == Decision.FINISH) {
            result.complete(true);
        } else {
            long delayNs = decision == Decision.RETRY ? policy.backoff().computeNs(getAgeNs()) : 0;
            scheduleIfLatest(attempt.number(), delayNs, () -> startAttemptAfter(attempt.nodeIndex()));
        }
    }

    private void scheduleHedge(int attemptNumber, int nodeIndex, long sentAgeNs) {
        if (policy.hedgeDelay() == null) {
            return;
        }
        long delayNs = policy.hedgeDelay().computeNs(getAgeNs());
        scheduleIfLatest(attemptNumber, delayNs, () -> {
            if (request.shouldHedge(nodeIndex, getAgeNs() - sentAgeNs, delayNs)) {
                startAttemptAfter(nodeIndex);
            } else {
                scheduleHedge(attemptNumber, nodeIndex, sentAgeNs);
            }
        });
    }

    private void startAttemptAfter(int nodeIndex) {
        startAttempt((nodeIndex + 1) % nodeCount);
    }

    /** Runs {@code task} after {@code delayNs}, unless the request has ended by then or a later attempt has started. */
    private void scheduleIfLatest(int attemptNumber, long delayNs, Runnable task) {
        scheduler.schedule(Math.min(delayNs, getRemainingNs()), () -> {
            if (result.isDone() || attemptNumber != attemptCount) {
                return;
            }
            if (getRemainingNs() > 0) {
                task.run();
            } else {
                result.complete(false);
            }
        });
    }

    private long getRemainingNs() {
        return policy.timeout().toNanos() - getAgeNs();
    }

    private long getAgeNs() {
        return scheduler.getTimeNs() - startNs;
    }
}
