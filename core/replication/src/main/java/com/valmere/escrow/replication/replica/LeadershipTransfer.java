package com.valmere.escrow.replication.replica;

import com.valmere.escrow.replication.RaftSettings;
import com.valmere.escrow.replication.raft.Consensus;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's attempt to hand over. It proposes nothing until a follower holds its whole log and has been elected, or
 * until a timeout. Confined to the event loop.
 */
final class LeadershipTransfer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
    private static final long SLOW_DISK_RETRY_INTERVAL_MS = 10_000;

    private final NodeContext context;
    private final RaftSettings settings;
    private final Runnable onChange;
    private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);
    private Predicate<NodeId> isEligible = _ -> true;
    private boolean isElectionTriggered;
    private long nextSlowDiskTimeMs = Long.MIN_VALUE;

    /** {@code onChange} runs when an attempt starts or ends. */
    LeadershipTransfer(NodeContext context, RaftSettings settings, Runnable onChange) {
        this.context = context;
        this.settings = settings;
        this.onChange = onChange;
    }

    boolean isRunning() {
        return !attempt.isDone();
    }

    CompletableFuture<Void> start(Predicate<NodeId> isEligible) {
        if (!isRunning()) {
            CompletableFuture<Void> started = new CompletableFuture<>();
            attempt = started;
            this.isEligible = isEligible;
            isElectionTriggered = false;
            context.loop().schedule(2 * settings.leaderTimeoutMs(), () -> started.complete(null));
            started.thenRun(onChange);
            onChange.run();
        }
        return attempt.copy();
    }

    void startForSlowDisk() {
        long nowMs = context.loop().getMonotonicTimeMs();
        if (nowMs >= nextSlowDiskTimeMs) {
            LOGGER.warn("{} hands leadership over, because its disk is much slower than a follower's", context.id());
            nextSlowDiskTimeMs = nowMs + SLOW_DISK_RETRY_INTERVAL_MS;
            start(_ -> true);
        }
    }

    void triggerElection(Consensus consensus) {
        isElectionTriggered = isElectionTriggered || consensus.triggerElection(isEligible);
    }

    void finish() {
        attempt.complete(null);
    }
}
