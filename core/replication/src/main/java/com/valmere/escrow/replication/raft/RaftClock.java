package com.valmere.escrow.replication.raft;

import com.valmere.escrow.runtime.EventLoop;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * MicroRaft's clock: the loop's monotonic time, which can skip ahead. MicroRaft's leader timeout is whole seconds, and
 * it refuses to vote until that has elapsed. A skip ends it as soon as the {@link FailureDetector} has decided.
 */
final class RaftClock extends Clock {
    private final EventLoop loop;
    private final long leaderTimeoutMs;
    private long offsetMs;

    RaftClock(EventLoop loop, long leaderTimeoutMs) {
        this.loop = loop;
        this.leaderTimeoutMs = leaderTimeoutMs;
        this.offsetMs = leaderTimeoutMs - loop.getMonotonicTimeMs();
    }

    void skipLeaderTimeout() {
        offsetMs += leaderTimeoutMs;
    }

    @Override
    public long millis() {
        return loop.getMonotonicTimeMs() + offsetMs;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        throw new UnsupportedOperationException("a monotonic clock has no time zone");
    }
}
