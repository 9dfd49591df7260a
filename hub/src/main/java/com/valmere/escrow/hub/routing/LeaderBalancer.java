package com.valmere.escrow.hub.routing;

import com.valmere.escrow.hub.backup.BackupGate;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the shards' leaders evenly over the hubs, so that they share the leaders' work and a hub's failure interrupts a
 * third of the shards. A leader hands over to its shard's preferred node once that has been healthy for a while. The
 * period doubles with each handover, so a node that keeps losing leadership causes few.
 *
 * <p>Only the leader uploads the log. So a node that cannot reach the repository gets no handover, and hands over itself if a peer can.
 * Confined to the event loop.
 */
public final class LeaderBalancer {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);
    private static final long CHECK_INTERVAL_MS = 1_000;

    /** Also lets a restarted node compile its hot code before it leads. */
    private static final long MIN_HEALTHY_PERIOD_MS = 60_000;

    private static final long MAX_HEALTHY_PERIOD_MS = 3_600_000;

    /** Twice the interval of the uploads, so that one failed request causes no handover. */
    private static final long MAX_BACKUP_LAG_MS = 2_000;

    /** A repository that fails some requests of every node must move no leader. The count doubles with each handover. */
    private static final int MIN_FAILED_PROBE_COUNT = 5;

    private static final int MAX_FAILED_PROBE_COUNT = 20;

    private final NodeId self;
    private final NodeId preferredNode;
    private final Replica<?> replica;
    private final LedgerServer server;
    private final BackupGate backup;
    private final BooleanSupplier isBusy;
    private long requiredHealthyMs = MIN_HEALTHY_PERIOD_MS;
    private long healthyMs;
    private boolean isProbing;
    private int requiredFailedProbeCount = MIN_FAILED_PROBE_COUNT;
    private int failedProbeCount;
    private NodeId lastProbedPeer;

    private LeaderBalancer(
            NodeId self, Replica<?> replica, LedgerServer server, BackupGate backup, BooleanSupplier isBusy) {
        this.backup = backup;
        this.self = self;
        this.lastProbedPeer = self;
        this.preferredNode = NodeId.ofHub((self.group() - 1) % NodeId.REPLICA_COUNT + 1, self.group());
        this.replica = replica;
        this.server = server;
        this.isBusy = isBusy;
    }

    /** @param isBusy whether the leader has work that a handover would abort */
    public static void start(
            NodeContext context, Replica<?> replica, LedgerServer server, BackupGate backup, BooleanSupplier isBusy) {
        LeaderBalancer balancer = new LeaderBalancer(context.id(), replica, server, backup, isBusy);
        context.loop().scheduleRepeatedly(CHECK_INTERVAL_MS, balancer::checkNodes);
    }

    private void checkNodes() {
        healthyMs = replica.isHealthySuccessor(preferredNode) ? healthyMs + CHECK_INTERVAL_MS : 0;
        if (backup.getLagMs() < MAX_BACKUP_LAG_MS) {
            failedProbeCount = 0;
        }
        if (isProbing) {
            return;
        }
        if (backup.getLagMs() >= MAX_BACKUP_LAG_MS) {
            // The peers take turns, so that one without the repository does not hide the other.
            lastProbedPeer = self.getGroupMembers().stream()
                    .filter(replica::isHealthySuccessor)
                    .min(Comparator.comparing(lastProbedPeer::equals))
                    .orElse(self);
            if (!lastProbedPeer.equals(self)) {
                runProbe(handOverUploads(lastProbedPeer));
            }
        } else if (healthyMs >= requiredHealthyMs && !isBusy.getAsBoolean()) {
            runProbe(backup.canUpload(preferredNode).thenAccept(this::handOverToPreferredNode));
        }
    }

    private void runProbe(CompletableFuture<?> probe) {
        isProbing = true;
        probe.whenComplete((_, _) -> isProbing = false);
    }

    /** Probes this node last, because the repository may just have returned for all. */
    private CompletableFuture<Void> handOverUploads(NodeId peer) {
        return backup.canUpload(peer)
                .thenCompose(canUpload -> canUpload
                        ? backup.canUpload(self).thenAccept(canUploadHere -> recordOwnProbe(canUploadHere, peer))
                        : CompletableFuture.completedFuture(null));
    }

    private void recordOwnProbe(boolean canUpload, NodeId peer) {
        failedProbeCount = canUpload ? 0 : failedProbeCount + 1;
        if (failedProbeCount >= requiredFailedProbeCount && replica.isHealthySuccessor(peer)) {
            LOGGER.warn("{} cannot write to the backup repository, and hands leadership over to {}", self, peer);
            requiredFailedProbeCount = Math.min(2 * requiredFailedProbeCount, MAX_FAILED_PROBE_COUNT);
            handOver(peer);
        }
    }

    private void handOverToPreferredNode(boolean canUpload) {
        if (!canUpload) {
            healthyMs = 0;
        } else if (replica.isHealthySuccessor(preferredNode) && !isBusy.getAsBoolean()) {
            LOGGER.info("{} hands leadership over to its shard's preferred node, {}", self, preferredNode);
            requiredHealthyMs = Math.min(2 * requiredHealthyMs, MAX_HEALTHY_PERIOD_MS);
            handOver(preferredNode);
        }
    }

    private void handOver(NodeId successor) {
        healthyMs = 0;
        server.refuseRequestsDuring(replica.transferLeadership(successor::equals));
    }
}
