package com.valmere.escrow.node;

import java.io.IOException;

/** What a {@link NodeSupervisor} runs. Call its methods on another thread than an event loop's. */
interface RunningProcess extends AutoCloseable {
    /** Returns within a bounded time. */
    void prepareShutdown();

    /** Releases the ports and the data directory. No file changes afterwards. */
    @Override
    void close() throws IOException;
}
