package com.valmere.escrow.store.link;

import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.store.wire.LeaseNotice;
import java.util.Arrays;

/**
 * When the store's lease with each shard lapses, on this node's monotonic clock. The leader tells its followers the
 * remaining time, so that its successor neither changes the mode nor extends a lease. A restarted node holds none.
 */
public final class Leases {
    private final EventLoop loop;
    private final long[] expiryTimesMs;

    public Leases(EventLoop loop, int shardCount) {
        this.loop = loop;
        this.expiryTimesMs = new long[shardCount];
        Arrays.fill(expiryTimesMs, loop.getMonotonicTimeMs());
    }

    public LeaseNotice createNotice() {
        long nowMs = loop.getMonotonicTimeMs();
        LeaseNotice.Builder notice = LeaseNotice.newBuilder();
        for (long expiryTimeMs : expiryTimesMs) {
            notice.addRemainingMs(Math.max(0, expiryTimeMs - nowMs));
        }
        return notice.build();
    }

    /** Counts the remaining times from when {@code notice} was sent, because a paused node reads it late. */
    public void applyNotice(LeaseNotice notice) {
        long nowMs = loop.getMonotonicTimeMs();
        long sendTimeMs = notice.hasFollowerTimeMs() ? Math.min(nowMs, notice.getFollowerTimeMs()) : nowMs;
        for (int i = 0; i < Math.min(notice.getRemainingMsCount(), expiryTimesMs.length); i++) {
            extendLease(i + 1, sendTimeMs + notice.getRemainingMs(i));
        }
    }

    public long getExpiryTimeMs(int shard) {
        return expiryTimesMs[shard - 1];
    }

    boolean isLapsed(int shard, long nowMs) {
        return nowMs >= expiryTimesMs[shard - 1];
    }

    public void extendLease(int shard, long expiryTimeMs) {
        expiryTimesMs[shard - 1] = Math.max(expiryTimesMs[shard - 1], expiryTimeMs);
    }
}
