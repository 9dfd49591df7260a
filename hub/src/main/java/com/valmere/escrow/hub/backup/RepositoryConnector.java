package com.valmere.escrow.hub.backup;

import com.valmere.escrow.runtime.EventLoop;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** A hub node's access to repositories. Production and the simulation differ in this object. Thread-safe. */
public interface RepositoryConnector {
    /** Blocking. The result may be shared, and needs no closing. */
    BackupRepository openRepository(BackupLocation location) throws IOException;

    /** Runs {@code task} on a thread that nothing else needs, because it may hang. The result completes on {@code loop}. */
    <T> CompletableFuture<T> runTask(EventLoop loop, Callable<T> task);
}
