package com.valmere.escrow.replication.replica;

import com.google.protobuf.ByteString;
import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.runtime.Channel;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import java.util.function.BooleanSupplier;

/**
 * Postpones the followers' leader timeout while the leader's event loop computes, because a successor would inherit
 * that work. A loop that waits for a disk uses no CPU time, and a paused process sends nothing, so those leaders are
 * replaced after the usual timeout. Confined to another event loop than the replica's.
 */
final class BusyLeaderNotifier {
    /** Leaves time for an election within a store's lease, should the computation never end. */
    private static final long MAX_BUSY_TIME_MS = 1_500;

    private final NodeContext context;
    private final EventLoop replicaLoop;
    private final BooleanSupplier isElected;
    private volatile boolean isProbePending;
    private long probeTimeMs;
    private long lastCpuTimeMs;

    private BusyLeaderNotifier(NodeContext context, EventLoop replicaLoop, BooleanSupplier isElected) {
        this.context = context;
        this.replicaLoop = replicaLoop;
        this.isElected = isElected;
    }

    /** @param isElected must be thread-safe */
    static void start(NodeContext context, RaftSettings settings, EventLoop replicaLoop, BooleanSupplier isElected) {
        BusyLeaderNotifier notifier = new BusyLeaderNotifier(context, replicaLoop, isElected);
        context.loop()
                .execute(() ->
                        context.loop().scheduleRepeatedly(settings.heartbeatIntervalMs(), notifier::checkReplicaLoop));
    }

    private void checkReplicaLoop() {
        if (!isElected.getAsBoolean()) {
            return;
        }
        long nowMs = context.loop().getMonotonicTimeMs();
        long cpuTimeMs = replicaLoop.getCpuTimeMs();
        if (!isProbePending) {
            isProbePending = true;
            probeTimeMs = nowMs;
            replicaLoop.execute(() -> isProbePending = false);
        } else if (cpuTimeMs > lastCpuTimeMs && nowMs - probeTimeMs <= MAX_BUSY_TIME_MS) {
            context.id()
                    .getPeers()
                    .forEach(peer -> context.network().send(peer, Channel.LEADER_BUSY, ByteString.EMPTY));
        }
        lastCpuTimeMs = cpuTimeMs;
    }
}
