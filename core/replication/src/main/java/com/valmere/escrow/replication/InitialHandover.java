package com.valmere.escrow.replication;

import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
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
    private final long deadlineMs;

    private InitialHandover(NodeContext context, Replica<?> replica, NodeId preferredLeader) {
        this.context = context;
        this.replica = replica;
        this.preferredLeader = preferredLeader;
        this.deadlineMs = context.loop().getMonotonicTimeMs() + DURATION_MS;
    }

    /** Call it on the event loop, when the node starts. */
    public static void start(NodeContext context, Replica<?> replica, NodeId preferredLeader) {
        if (!preferredLeader.equals(context.id())) {
            new InitialHandover(context, replica, preferredLeader).scheduleCheck();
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
            LOGGER.info("{} hands leadership over to {}, to spread the leaders", context.id(), preferredLeader);
            replica.transferLeadership(preferredLeader::equals).thenRun(() -> {
                if (replica.isLeader()) {
                    scheduleCheck();
                }
            });
        } else {
            scheduleCheck();
        }
    }
}
