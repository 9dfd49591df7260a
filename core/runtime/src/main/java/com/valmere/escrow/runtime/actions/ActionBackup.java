package com.valmere.escrow.runtime.actions;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** Copies a node's own log to storage that outlasts its whole group. Confined to the event loop. */
public interface ActionBackup {
    /** The backup of a node that has no such storage. */
    ActionBackup NONE = new ActionBackup() {
        @Override
        public void start(IntFunction<SegmentFiles> filesOfReplica) {}

        @Override
        public CompletableFuture<Void> awaitUpload(long generation, int sizeBytes) {
            return CompletableFuture.completedFuture(null);
        }
    };

    /** Called once, before {@link #awaitUpload}, with this node's copy of each member's log. */
    void start(IntFunction<SegmentFiles> filesOfReplica);

    /** Completes once the backup has the first {@code sizeBytes} of a segment, or is disabled. Fails with a 503 problem. */
    CompletableFuture<Void> awaitUpload(long generation, int sizeBytes);
}
