package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.microraft.RaftInternals;
import com.valmere.escrow.replication.microraft.RaftInternals.Leadership;
import com.valmere.escrow.runtime.EventLoop;
import java.io.IOException;

/**
 * Syncs a leader's entries while its followers do. The leader counts toward a quorum only up to what it has synced.
 *
 * <p>The fsync runs on another thread. The loop reads the next requests meanwhile, and the entry commits with whichever
 * two disks are fastest. The fsync of a new entry usually ends before any follower has acknowledged it, so its end wakes the
 * loop only once something waits for it.
 */
final class LeaderFlusher {
    private final EventLoop loop;
    private final RaftSettings settings;
    private final RaftLog log;
    private final LogAdapter logAdapter;
    private final RaftInternals internals;
    private final LoopExecutor executor;
    private boolean isRunning;
    private long startTimeMs;

    /** Read by the thread that syncs. */
    private volatile boolean isAwaited;

    LeaderFlusher(
            EventLoop loop,
            RaftSettings settings,
            RaftLog log,
            LogAdapter logAdapter,
            RaftInternals internals,
            LoopExecutor executor) {
        this.loop = loop;
        this.settings = settings;
        this.log = log;
        this.logAdapter = logAdapter;
        this.internals = internals;
        this.executor = executor;
    }

    /** Returns whether no fsync is running. Otherwise its end will run a task at once. */
    boolean pollFlush() {
        isAwaited = true;
        return !isRunning;
    }

    long getRunningTimeMs() {
        return isRunning ? loop.getMonotonicTimeMs() - startTimeMs : 0;
    }

    /** @param isResultNeeded false if nothing depends on a new fsync before the next call, or the next {@link #pollFlush} */
    void flushNewEntries(boolean isResultNeeded) throws IOException {
        isAwaited = isResultNeeded || isRunning;
        Leadership leadership = internals.getLeadership();
        long index = log.getLastIndex();
        if (leadership == null || leadership.getFlushedIndex() == index) {
            return;
        }
        if (isRunning) {
            if (log.getUnflushedBytes() > 2L * settings.maxBatchBytes()) {
                // Bounds the heap. If the disk hangs, so do the heartbeats, and the followers elect another leader.
                logAdapter.flush();
            }
            return;
        }
        isRunning = true;
        startTimeMs = loop.getMonotonicTimeMs();
        logAdapter
                .flushInBackground(() -> isAwaited)
                .thenRun(() -> executor.runTask(() -> finishFlush(leadership, index)));
    }

    private void finishFlush(Leadership leadership, long index) throws IOException {
        isRunning = false;
        log.finishFlush();
        leadership.advanceFlushedIndex(index);
    }
}
