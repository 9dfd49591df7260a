package com.valmere.escrow.hub.routing;

import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the shards' leaders evenly over the hubs, so that they share the leaders' work and a hub's failure interrupts a
 * third of the shards. A leader hands over to its shard's preferred node once that has been healthy for a while. The
 * period doubles with each handover, so a node that keeps losing leadership causes few. Confined to the event loop.
 */
public final class LeaderBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);
    private static final long CHECK_INTERVAL_MS = 1_000;

    /** Also lets a restarted node compile its hot code before it leads. */
    private static final long MIN_HEALTHY_PERIOD_MS = 60_000;

    private static final long MAX_HEALTHY_PERIOD_MS = 3_600_000;

    private final NodeId self;
    private final NodeId preferredNode;
    private final Replica<?> replica;
    private final LedgerServer server;
    private final BooleanSupplier isBusy;
    private long requiredHealthyMs = MIN_HEALTHY_PERIOD_MS;
    private long healthyMs;

    private LeaderBalancer(NodeId self, Replica<?> replica, LedgerServer server, BooleanSupplier isBusy) {
        this.self = self;
        this.preferredNode = NodeId.ofHub((self.group() - 1) % NodeId.REPLICA_COUNT + 1, self.group());
        this.replica = replica;
        this.server = server;
        this.isBusy = isBusy;
    }

    /** @param isBusy whether the leader has work that a handover would abort */
    public static void start(NodeContext context, Replica<?> replica, LedgerServer server, BooleanSupplier isBusy) {
        LeaderBalancer balancer = new LeaderBalancer(context.id(), replica, server, isBusy);
        context.loop().scheduleRepeatedly(CHECK_INTERVAL_MS, balancer::checkPreferredNode);
    }

    private void checkPreferredNode() {
        healthyMs = replica.isHealthySuccessor(preferredNode) ? healthyMs + CHECK_INTERVAL_MS : 0;
        if (healthyMs >= requiredHealthyMs && !isBusy.getAsBoolean()) {
            LOGGER.info("{} hands leadership over to its shard's preferred node, {}", self, preferredNode);
            healthyMs = 0;
            requiredHealthyMs = Math.min(2 * requiredHealthyMs, MAX_HEALTHY_PERIOD_MS);
            server.refuseRequestsDuring(replica.transferLeadership(preferredNode::equals));
        }
    }
}
