package com.valmere.escrow.replication.raft;

import com.valmere.escrow.runtime.EventLoop;

/**
 * Measures how long a follower's responses have failed to reach a leader that still sends. Every message repeats the highest
 * log record number that its sender has received from the recipient, so that number stops rising.
 *
 * <p>Only the time that the follower spends waiting counts. Appends that queued behind its own fsync are stale, and a
 * leader that resumes from a pause may send one heartbeat before it reads its socket.
 */
final class ResponseTracker {
    private final EventLoop loop;
    private final long heartbeatIntervalMs;
    private long sentNumber;
    private long witnessedNumber;
    private long waitStartMs;
    private long unacknowledgedMs;

    ResponseTracker(EventLoop loop, long heartbeatIntervalMs) {
        this.loop = loop;
        this.heartbeatIntervalMs = heartbeatIntervalMs;
    }

    long getUnacknowledgedMs() {
        return unacknowledgedMs;
    }

    void recordResponse(long recordNumber) {
        sentNumber = recordNumber;
        waitStartMs = loop.getMonotonicTimeMs();
    }

    void recordAppend(long newWitnessedNumber) {
        long nowMs = loop.getMonotonicTimeMs();
        boolean isUnacknowledged = newWitnessedNumber == witnessedNumber && witnessedNumber < sentNumber;
        unacknowledgedMs =
                isUnacknowledged ? unacknowledgedMs + Math.clamp(nowMs - waitStartMs, 0, heartbeatIntervalMs) : 0;
        witnessedNumber = newWitnessedNumber;
        waitStartMs = nowMs;
    }

    void forgetResponses() {
        sentNumber = 0;
        unacknowledgedMs = 0;
    }
}
