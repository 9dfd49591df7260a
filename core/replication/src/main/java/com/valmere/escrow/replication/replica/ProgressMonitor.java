package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.runtime.EventLoop;

/** Decides whether a replica is part of a quorum that commits. Only {@link #hasQuorum} is thread-safe. */
final class ProgressMonitor {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final EventLoop loop;
    private final RaftSettings settings;
    private volatile long electionDeadlineMs = Long.MIN_VALUE;
    private volatile long commitDeadlineMs = NO_DEADLINE;
    private long lastCommitIndex;

    ProgressMonitor(EventLoop loop, RaftSettings settings) {
        this.loop = loop;
        this.settings = settings;
    }

    boolean hasQuorum() {
        return loop.getMonotonicTimeMs() < Math.min(electionDeadlineMs, commitDeadlineMs);
    }

    void handleLeaderChange(boolean hasLeader) {
        electionDeadlineMs = hasLeader ? NO_DEADLINE : loop.getMonotonicTimeMs() + 2 * settings.leaderTimeoutMs();
    }

    /** @param isCurrent whether {@code commitIndex} has reached the leader's */
    void recordCommitIndex(long commitIndex, boolean isCurrent) {
        if (isCurrent) {
            commitDeadlineMs = NO_DEADLINE;
        } else if (commitIndex != lastCommitIndex || commitDeadlineMs == NO_DEADLINE) {
            commitDeadlineMs = loop.getMonotonicTimeMs() + 2 * settings.maxLeaderTimeoutMs();
        }
        lastCommitIndex = commitIndex;
    }
}
