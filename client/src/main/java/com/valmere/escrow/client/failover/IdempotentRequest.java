package com.valmere.escrow.client.failover;

import java.util.concurrent.CompletableFuture;

/** A request that any of several equivalent nodes can serve. Its methods run on the {@link Scheduler}'s thread. */
public interface IdempotentRequest<R> {
    /** What follows a finished attempt. */
    enum Decision {
        FINISH,
        RETRY,
        RETRY_WITHOUT_BACKOFF
    }

    CompletableFuture<R> sendAttempt(int nodeIndex);

    /** Also receives the attempts that finish after the request has. An exception fails the request. */
    Decision handleAttempt(Attempt<R> attempt);

    /** Returns false to postpone the hedge of an attempt that has been unanswered for {@code waitNs} by another {@code delayNs}. */
    default boolean shouldHedge(int nodeIndex, long waitNs, long delayNs) {
        return true;
    }
}
