package com.valmere.escrow.hub.outbox;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The outbox's only network access, so that a simulation can replace it. */
public interface HttpSender {
    /** The longest that one request may take. */
    long TIMEOUT_MS = 10_000;

    /** The result of a request that {@code maySend} has stopped. */
    NotSent EXPIRED = new NotSent("the attempt expired before its request was complete");

    /** What the sender knows about one request. */
    sealed interface Result {}

    /**
     * @param retryAfterMs the delay that {@code Retry-After} asks for, or 0
     * @param hasChallenge whether the response has a {@code WWW-Authenticate} header
     */
    record Answered(int status, long retryAfterMs, boolean hasChallenge) implements Result {
        public Answered(int status) {
            this(status, 0, false);
        }

        /** Without a challenge, a 403 may be the receiver's decision about this one action. */
        public boolean isCredentialRefusal() {
            return status == 401 || status == 407 || (status == 403 && hasChallenge);
        }
    }

    /** The receiver cannot have read the whole request body. */
    record NotSent(String reason) implements Result {}

    /** The receiver may have run the request. */
    record Unanswered(String reason) implements Result {}

    /**
     * Posts {@code jsonBody} at most once. The future never fails, and may complete on any thread.
     *
     * @param maySend called on any thread, immediately before the request's last byte; if false, that byte is never sent
     */
    CompletableFuture<Result> post(Receiver receiver, String idempotencyKey, byte[] jsonBody, BooleanSupplier maySend);
}
