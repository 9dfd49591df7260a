package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.microraft.RaftInternals;
import com.valmere.escrow.runtime.EventLoop;
import io.microraft.executor.RaftNodeExecutor;
import java.util.concurrent.TimeUnit;

/** Runs MicroRaft on the node's event loop, and reports the end of each of its tasks. */
final class LoopExecutor implements RaftNodeExecutor {
    private static final int MAX_ELECTION_BACKOFF_POWER = 5;

    private final EventLoop loop;
    private final IoTask afterTask;
    private int electionCount;
    private boolean isStopped;

    LoopExecutor(EventLoop loop, IoTask afterTask) {
        this.loop = loop;
        this.afterTask = afterTask;
    }

    /** Runs inline: MicroRaft calls this only from its public methods, which are never called from its own tasks. */
    @Override
    public void execute(Runnable task) {
        task.run();
    }

    /** MicroRaft submits only a flush of its log on this thread, which {@link LeaderFlusher} replaces. */
    @Override
    public void submit(Runnable task) {}

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        if (RaftInternals.isAppendRetry(task)) {
            // It would restart the sender that AppendSender replaces.
            return;
        }
        long delayMs = unit.toMillis(delay);
        if (RaftInternals.isElectionTimeout(task)) {
            // With a fixed timeout, voters whose fsync takes longer would never elect anyone.
            delayMs <<= Math.min(electionCount++, MAX_ELECTION_BACKOFF_POWER);
        }
        scheduleTask(delayMs, task::run);
    }

    EventLoop.Timer scheduleTask(long delayMs, IoTask task) {
        return loop.schedule(delayMs, () -> runTask(task));
    }

    void runTask(IoTask task) {
        if (!isStopped) {
            IoTask.runOrHalt(loop, task);
        }
        if (!isStopped) {
            IoTask.runOrHalt(loop, afterTask);
        }
    }

    void resetElectionBackoff() {
        electionCount = 0;
    }

    void stop() {
        isStopped = true;
    }
}
