package com.valmere.escrow.store.link;

import com.valmere.escrow.protocol.FormatVersion;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.state.StoreState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Delays the reconnection of the sessions that {@link HubLink#suspendSession} has ended. Soft state, for one term of leadership. */
final class Suspensions {
    /** Bounds how long a suspended session waits for another shard's backlog, whose staging may be stalled. */
    private static final long MAX_SUSPENSION_MS = 30_000;

    private final NodeContext context;
    private final StoreState state;
    private final Leases leases;
    private final Reporter reporter;

    /** For each shard, the last suspended epoch, or -1. */
    private final long[] suspendedEpochs;

    /** For each shard, whether a waiting sale has cancelled the reconnection delay of that epoch. */
    private final boolean[] isResuming;

    private long lastSuspensionTimeMs;
    private long stagingExpiryTimeMs = Long.MIN_VALUE;

    Suspensions(NodeContext context, StoreState state, Leases leases, Reporter reporter) {
        this.context = context;
        this.state = state;
        this.leases = leases;
        this.reporter = reporter;
        this.suspendedEpochs = new long[state.getShardCount()];
        this.isResuming = new boolean[state.getShardCount()];
        Arrays.fill(suspendedEpochs, -1);
        inheritSuspensions();
    }

    void addSuspension(int shard) {
        suspendedEpochs[shard - 1] = state.getSession(shard).getEpoch();
        isResuming[shard - 1] = false;
        lastSuspensionTimeMs = context.loop().getMonotonicTimeMs();
    }

    /** Returns the shards of the suspended sessions whose leases have not lapsed. */
    List<Integer> listReachableShards() {
        List<Integer> shards = new ArrayList<>();
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            if (isSuspended(shard) && isReachable(shard)) {
                shards.add(shard);
            }
        }
        return shards;
    }

    /** Records that some shard is staging a backlog, at least until {@code expiryTimeMs}. */
    void extendStaging(long expiryTimeMs) {
        stagingExpiryTimeMs = Math.max(stagingExpiryTimeMs, expiryTimeMs);
    }

    /**
     * Suspended sessions share one deadline, and wait while a backlog is being staged. Otherwise they could keep the store
     * partitioned by turns for as long as borrows time out.
     */
    boolean isReconnectionDelayed(int shard) {
        long nowMs = context.loop().getMonotonicTimeMs();
        long durationMs = nowMs < stagingExpiryTimeMs
                ? MAX_SUSPENSION_MS
                : context.timeouts().borrowTimeoutMs();
        return isSuspended(shard) && !isResuming[shard - 1] && nowMs - lastSuspensionTimeMs < durationMs;
    }

    /** Cancels the delay of every suspended session, because one that remained would keep the store partitioned. */
    void resumeIfSaleWaits(int answeredShard) {
        if (!isSuspended(answeredShard) || !reporter.getBorrows().hasWaitingSale(answeredShard)) {
            return;
        }
        isResuming[answeredShard - 1] = true;
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            if (isSuspended(shard) && !isResuming[shard - 1]) {
                isResuming[shard - 1] = true;
                reporter.requestReport(shard);
            }
        }
    }

    /**
     * Lets sales wait for the sessions that the previous leader may have suspended: partitioned ones whose leases have not
     * lapsed. A suspension requires a second shard.
     */
    private void inheritSuspensions() {
        if (state.getShardCount() == 1 || !state.isAtLeast(FormatVersion.V3)) {
            return;
        }
        for (int shard = 1; shard <= state.getShardCount(); shard++) {
            if (!state.getSession(shard).isLive() && isReachable(shard)) {
                suspendedEpochs[shard - 1] = state.getSession(shard).getEpoch();
                isResuming[shard - 1] = true;
            }
        }
    }

    private boolean isSuspended(int shard) {
        return suspendedEpochs[shard - 1] == state.getSession(shard).getEpoch();
    }

    private boolean isReachable(int shard) {
        return !leases.isLapsed(shard, context.loop().getMonotonicTimeMs());
    }
}
