package com.valmere.escrow.runtime;

import com.valmere.escrow.runtime.http.Routes;
import java.util.concurrent.CompletableFuture;

/** A running store node or hub node. It is created on its event loop. */
public interface Node {
    /** Adds the node's API. The server itself adds /healthz, /readyz, /metrics and /openapi.yaml. */
    void registerRoutes(Routes routes);

    /** Returns whether the node has caught up, may vote, and is part of a quorum. Thread-safe. */
    boolean isReady();

    /** Hands leadership over, if the node has it. Called on the event loop, before the process exits. */
    CompletableFuture<Void> prepareShutdown();
}
