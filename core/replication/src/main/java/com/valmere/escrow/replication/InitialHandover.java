package com.valmere.escrow.replication;

import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands leadership to a preferred member in the first two minutes after a start. Otherwise the hosts that start first
 * lead all groups that they share with a later one. A node does so at most once, so a preferred member that turns out
 * to be slow loses leadership for good. See journal/leader-placement.md.
 */
public final class InitialHandover {
    private static final long DURATION_MS = 120_000;

    /** The intervals are random, so that the groups of a host do not hand over together. */
    private static final long MIN_INTERVAL_MS = 5_000;

    private static final long MAX_INTERVAL_MS = 15_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(InitialHandover.class);

    private final NodeContext context;
    private final Replica<?> replica;
    private final NodeId preferredLeader;
    private final Function<NodeId, CompletableFuture<NodeId>> successorCheck;
    private final long deadlineMs;

    private InitialHandover(
            NodeContext context,
            Replica<?> replica,
            NodeId preferredLeader,
            Function<NodeId, CompletableFuture<NodeId>> successorCheck) {
        this.context = context;
        this.replica = replica;
        this.preferredLeader = preferredLeader;
        this.successorCheck = successorCheck;
        this.deadlineMs = context.loop().getMonotonicTimeMs() + DURATION_MS;
    }

    /** Call it on the event loop, when the node starts. {@code successorCheck} fails while a member must not lead. */
    public static void start(
            NodeContext context,
            Replica<?> replica,
            NodeId preferredLeader,
            Function<NodeId, CompletableFuture<NodeId>> successorCheck) {
        if (!preferredLeader.equals(context.id())) {
            new InitialHandover(context, replica, preferredLeader, successorCheck).scheduleCheck();
        }
    }

    private void scheduleCheck() {
        context.loop().schedule(context.random().nextLong(MIN_INTERVAL_MS, MAX_INTERVAL_MS), this::checkLeadership);
    }

    private void checkLeadership() {
        if (context.loop().getMonotonicTimeMs() > deadlineMs) {
            return;
        }
        if (replica.isHealthySuccessor(preferredLeader)) {
            Futures.runAfter(
                    context.loop(),
                    successorCheck.apply(preferredLeader),
                    this::transferLeadership,
                    this::scheduleCheck);
        } else {
            scheduleCheck();
        }
    }

    private void transferLeadership(NodeId successor) {
        LOGGER.info("{} hands leadership over to {}, to spread the leaders", context.id(), successor);
        replica.transferLeadership(successor::equals).thenRun(() -> {
            if (replica.isLeader()) {
                scheduleCheck();
            }
        });
    }
}
