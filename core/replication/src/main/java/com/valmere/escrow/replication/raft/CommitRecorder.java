package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.log.RaftLog;
import com.valmere.escrow.replication.wire.Append;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commit index durable on both nodes, after the answer, if only two hold a committed entry. After a rollback of
 * either, that index is the other's only evidence that the entry was acknowledged. Confined to the event loop.
 */
final class CommitRecorder {
    private final NodeContext context;
    private final RaftSettings settings;
    private final RaftLog log;
    private final LoopExecutor executor;
    private final AppendSender appendSender;
    private EventLoop.@Nullable Timer timer;
    private long recordedIndex;

    CommitRecorder(
            NodeContext context, RaftSettings settings, RaftLog log, LoopExecutor executor, AppendSender appendSender) {
        this.context = context;
        this.settings = settings;
        this.log = log;
        this.executor = executor;
        this.appendSender = appendSender;
    }

    /** Runs before MicroRaft, which advances the commit index only after it has flushed the entries of {@code append}. */
    void handleAppend(Append append) {
        if (log.containsEntry(append.getPreviousIndex(), append.getPreviousTerm())) {
            log.advanceCommitIndex(Math.min(append.getCommitIndex(), append.getPreviousIndex()));
            if (append.getIsCommitFlushDue()) {
                flushCommitIndex();
            }
        }
    }

    /** Call it after every change of Raft's state. While entries are in flight, their records carry the commit index. */
    void updateTimer() {
        // A shard's lost entry needs no evidence from its peers: the stores have it, and are then ahead of the hubs.
        boolean isDue = !settings.isCommitBroadcast()
                && log.getCommitIndex() == log.getLastIndex()
                && log.getCommitIndex() > recordedIndex
                && appendSender.hasLaggingFollower();
        if (isDue && timer == null) {
            long delayMs = appendSender.areFollowersResponsive() ? settings.slowResponseMs() : 0;
            timer = executor.scheduleTask(delayMs, this::recordCommitIndex);
        } else if (!isDue && timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void recordCommitIndex() {
        timer = null;
        recordedIndex = log.getCommitIndex();
        appendSender.requestCommitFlush();
        context.network().flush();
        flushCommitIndex();
    }

    private void flushCommitIndex() {
        if (log.hasUnflushedCommitIndex()) {
            IoTask.runOrHalt(context.loop(), log::flush);
        }
    }
}
