package com.valmere.escrow.bench.load;

import com.valmere.escrow.bench.chain.ChainClient;
import com.valmere.escrow.protocol.TillRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One store of the system under test, as a group of tills sees it. Methods are called, and futures complete, on the
 * thread of the group's {@link ChainClient}, never inline.
 */
public interface Endpoint {
    /** An operation that has no outcome after this time is an error. */
    Duration OUTCOME_TIMEOUT = Duration.ofSeconds(90);

    interface Factory {
        /** @param errorListener takes each wrong answer that no future reports */
        Endpoint createEndpoint(ChainClient client, int store, Consumer<String> errorListener);
    }

    /** Completes with the final outcome, however many attempts that takes, and fails on an answer that is none. */
    CompletableFuture<Outcome> submit(TillRequest request);

    /** Like {@link #submit}, but fails after {@link #OUTCOME_TIMEOUT} on the clock of {@code client}. */
    default CompletableFuture<Outcome> submitWithTimeout(TillRequest request, ChainClient client) {
        return client.failAfter(OUTCOME_TIMEOUT, submit(request));
    }

    /** Submits an answered request again, as a till does that has lost the answer. */
    default CompletableFuture<Outcome> resubmit(TillRequest request) {
        return submit(request);
    }

    /** Announces a redemption, to a system that can use the hint. */
    default void prefetchAccount(long accountKey) {}

    /** Abandons the requests that are still unanswered. */
    default void close() {}
}
