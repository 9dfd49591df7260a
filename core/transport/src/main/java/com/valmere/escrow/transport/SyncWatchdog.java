package com.valmere.escrow.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Tracks the running syncs of a data directory, because a hung disk returns no error. Thread-safe. */
final class SyncWatchdog {
    private final Map<Thread, Long> startNanosByThread = new ConcurrentHashMap<>();
    private final Runnable beforeSync;

    SyncWatchdog(Runnable beforeSync) {
        this.beforeSync = beforeSync;
    }

    void syncChannel(FileChannel channel, boolean includesMetadata) throws IOException {
        startNanosByThread.put(Thread.currentThread(), System.nanoTime());
        try {
            beforeSync.run();
            channel.force(includesMetadata);
        } finally {
            startNanosByThread.remove(Thread.currentThread());
        }
    }

    boolean hasSyncOlderThan(Duration age) {
        long nowNanos = System.nanoTime();
        return startNanosByThread.values().stream().anyMatch(startNanos -> nowNanos - startNanos >= age.toNanos());
    }
}
