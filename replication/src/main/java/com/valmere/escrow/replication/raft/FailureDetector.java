package com.valmere.escrow.replication.raft;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a follower suspects its leader. No safety property depends on it. Confined to the event loop.
 *
 * <p>The timeout is short on a quiet machine, and grows with the delays that this node has recently seen in heartbeats
 * and in its own timers. The two followers campaign one after the other, so that they do not split the vote.
 */
final class FailureDetector {
    private static final double DELAY_HALF_LIFE_MS = 3_000;
    private static final int DELAY_SAFETY_FACTOR = 3;
    /** Lets the other follower learn of a closed connection before it is asked for its vote. */
    private static final long DISCONNECT_DELAY_MS = 2;

    private final NodeId id;
    private final EventLoop loop;
    private final RaftSettings settings;
    private final LoopExecutor executor;
    private final Runnable onTimeout;
    private EventLoop.@Nullable Timer timer;
    private @Nullable NodeId leader;
    private int leaderTerm;
    private boolean isDisconnected;
    private long lastContactTimeMs;
    private double peakDelayMs;
    private long peakTimeMs;

    FailureDetector(NodeId id, EventLoop loop, RaftSettings settings, LoopExecutor executor, Runnable onTimeout) {
        this.id = id;
        this.loop = loop;
        this.settings = settings;
        this.executor = executor;
        this.onTimeout = onTimeout;
        // A JVM that has just started is slow before any delay has been measured.
        recordDelay(settings.leaderTimeoutMs() / 2);
        restartTimeout();
    }

    void handleLeaderMessage(NodeId sender, int term) {
        if (term == leaderTerm) {
            recordDelay(loop.getMonotonicTimeMs() - lastContactTimeMs - settings.heartbeatIntervalMs());
        }
        leader = sender;
        leaderTerm = term;
        restartTimeout();
    }

    /** Moves the timer, so that it does not wake a process whose leader is alive. */
    void restartTimeout() {
        lastContactTimeMs = loop.getMonotonicTimeMs();
        isDisconnected = false;

        if (timer != null) {
            timer.cancel();
        }
        scheduleCheck();
    }

    void handleDisconnect(NodeId peer) {
        if (peer.equals(leader) && !isDisconnected && timer != null) {
            isDisconnected = true;
            timer.cancel();
            timer = executor.scheduleTask(DISCONNECT_DELAY_MS + getStaggerMs(), () -> checkDeadline(Long.MAX_VALUE));
        }
    }

    /** Returns whether to support the other follower's campaign, so that the shorter of their timeouts decides. */
    boolean isLeaderSuspected() {
        return isDisconnected || loop.getMonotonicTimeMs() - lastContactTimeMs >= settings.leaderTimeoutMs() * 3 / 4;
    }

    private void scheduleCheck() {
        long deadlineMs = getDeadlineMs();
        timer = executor.scheduleTask(deadlineMs - loop.getMonotonicTimeMs(), () -> checkDeadline(deadlineMs));
    }

    private void checkDeadline(long expectedTimeMs) {
        timer = null;
        long nowMs = loop.getMonotonicTimeMs();
        long latenessMs = nowMs - Math.min(nowMs, expectedTimeMs);
        recordDelay(latenessMs);
        if (latenessMs > settings.heartbeatIntervalMs()) {
            // This node was paused, and the leader's messages may be waiting in its socket.
            restartTimeout();
        } else if (isDisconnected || nowMs >= getDeadlineMs()) {
            onTimeout.run();
        } else {
            scheduleCheck();
        }
    }

    private long getDeadlineMs() {
        return lastContactTimeMs + getTimeoutMs() + getStaggerMs();
    }

    private long getStaggerMs() {
        boolean isFirst = leader != null && leader.replica() % NodeId.REPLICA_COUNT + 1 == id.replica();
        return isFirst ? 0 : settings.leaderTimeoutMs() / 6;
    }

    private long getTimeoutMs() {
        long timeoutMs = settings.heartbeatIntervalMs() + (long) (DELAY_SAFETY_FACTOR * getRecentDelayMs());
        return Math.clamp(timeoutMs, settings.leaderTimeoutMs(), settings.getMaxLeaderTimeoutMs());
    }

    private double getRecentDelayMs() {
        return peakDelayMs
                * StrictMath.pow(0.5, Math.max(0, loop.getMonotonicTimeMs() - peakTimeMs) / DELAY_HALF_LIFE_MS);
    }

    private void recordDelay(long delayMs) {
        if (delayMs > 0 && delayMs > getRecentDelayMs()) {
            peakDelayMs = Math.min(delayMs, 2 * settings.leaderTimeoutMs());
            peakTimeMs = loop.getMonotonicTimeMs();
        }
    }
}
