package com.valmere.escrow.bench.chain;

import com.valmere.escrow.runtime.NodeId;
import java.util.concurrent.CompletableFuture;

/**
 * One thread's connection to a {@link Chain}, and its clock. Any thread may call these methods. Tasks run, and futures
 * complete, on the client's own thread, never inline.
 */
public interface ChainClient {
    /** Returns monotonic time. On real processes it starts from Unix time, so that machines can share a start time. */
    long getTimeNs();

    /** Runs {@code task} after {@code delayNs}, which may be negative. */
    void schedule(long delayNs, Runnable task);

    /** Sends {@code call} once. The future fails if the node is down; it may never complete if the node is silent. */
    CompletableFuture<Reply> send(NodeId node, Call call);
}
