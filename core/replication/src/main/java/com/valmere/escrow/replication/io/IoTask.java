package com.valmere.escrow.replication.io;

import com.valmere.escrow.runtime.EventLoop;
import java.io.IOException;

/** Work on the event loop after whose failure the node's state is unknown. */
public interface IoTask {
    void run() throws IOException;

    /** Halts the node on any failure, which a future or MicroRaft further up the stack would swallow. */
    static void runOrHalt(EventLoop loop, IoTask task) {
        try {
            task.run();
        } catch (IOException | RuntimeException | Error e) {
            loop.halt("replication failed: " + e, e);
        }
    }
}
