package com.valmere.escrow.hub.outbox;

import java.net.URI;
import java.util.concurrent.CompletableFuture;

/** The outbox's only access to the outside, so that a simulation can replace it. */
public interface HttpSender {
    /** The longest that one request may take. */
    long TIMEOUT_MS = 10_000;

    /** What the sender knows about one request. */
    sealed interface Result {}

    record Answered(int status) implements Result {}

    /** No connection was made, so the receiver did not see the request. */
    record NotSent(String reason) implements Result {}

    /** The receiver may have run the request. */
    record Unanswered(String reason) implements Result {}

    /** Posts {@code jsonBody} at most once. The future never fails, and may complete on any thread. */
    CompletableFuture<Result> post(URI url, String idempotencyKey, byte[] jsonBody);
}
