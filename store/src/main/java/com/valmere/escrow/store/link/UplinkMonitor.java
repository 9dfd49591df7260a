package com.valmere.escrow.store.link;

import com.google.protobuf.Empty;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves leadership from a node that reaches no hub to one that does. Confined to the event loop.
 *
 * <p>A leader that receives nothing from the hubs makes three checks in sequence: a follower reaches a hub, the leader
 * does not, and the follower still does. The start or the end of a cut of the whole store cannot give those results.
 */
public final class UplinkMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(UplinkMonitor.class);
    private static final long RETRY_INTERVAL_MS = 5_000;
    private static final long CONNECT_INTERVAL_MS = 30_000;
    private static final int FULL_CHECK_COUNT = 2;

    private final NodeContext context;
    private final Replica<?> replica;
    private final Rpc<Empty, Empty> rpc;
    private final List<NodeId> gateways;
    private final List<NodeId> peers;
    private final LinkResources resources;
    private EventLoop.Timer timer = () -> {};
    private long silenceStartMs;
    private int failedCheckCount;
    private @Nullable NodeId dialedGateway;

    /** Identifies the current sequence of checks. The results of an earlier one are ignored. */
    private long sequenceNumber;

    public UplinkMonitor(NodeContext context, Replica<?> replica, LinkResources resources) {
        this.context = context;
        this.replica = replica;
        this.resources = resources;
        this.rpc = resources.uplinkRpc();
        this.gateways = resources.gateways().getGateway().getGroupMembers();
        this.peers = context.id().getPeers();
    }

    public void start() {
        rpc.serve((_, request) -> checkGateways().thenApply(_ -> request));
        context.loop().scheduleRepeatedly(CONNECT_INTERVAL_MS, this::connectFollower);
        context.loop().scheduleRepeatedly(context.timeouts().reportIntervalMs(), this::connectToNewGateway);
        replica.addLeadershipListener(this::handleLeadershipChange);
        handleLeadershipChange();
    }

    /** In a long cut, a follower tries one gateway at a time. Each pending dial would be a handshake at the heal. */
    private CompletableFuture<NodeId> checkGateways() {
        List<NodeId> targets = failedCheckCount < FULL_CHECK_COUNT
                ? gateways
                : List.of(gateways.get(failedCheckCount % gateways.size()));
        return callAny(targets, context.timeouts().leaseMs())
                .whenComplete((_, failure) -> failedCheckCount = failure == null ? 0 : failedCheckCount + 1);
    }

    /** Fails if this leader reaches the hubs, and {@code follower} does not. */
    public CompletableFuture<NodeId> checkSuccessor(NodeId follower) {
        return getSilenceMs() > context.timeouts().leaseMs()
                ? CompletableFuture.completedFuture(follower)
                : callAny(List.of(follower), context.timeouts().leaseMs());
    }

    public void recordHubMessage() {
        silenceStartMs = context.loop().getMonotonicTimeMs();
    }

    /** A node that has just started, or has lost its gateway, may lead before the next {@link #CONNECT_INTERVAL_MS} ends. */
    private void connectToNewGateway() {
        if (!resources.gateways().getGateway().equals(dialedGateway)) {
            connectFollower();
        }
    }

    /** Keeps a follower connected to its gateway: after a failover, a handshake would delay borrows, and could outlast the lease. */
    private void connectFollower() {
        NodeId gateway = resources.gateways().getGateway();
        if (!replica.isLeader()
                && !resources.leases().isLapsed(gateway.group(), context.loop().getMonotonicTimeMs())) {
            dialedGateway = gateway;
            rpc.call(gateway, Empty.getDefaultInstance(), context.timeouts().leaseMs())
                    .thenRun(() -> failedCheckCount = 0);
        }
    }

    private void handleLeadershipChange() {
        silenceStartMs = context.loop().getMonotonicTimeMs();
        // A new leader may need this long for its first connection. The delay also limits the rate of handovers.
        scheduleChecks(context.timeouts().leaseMs());
    }

    private void scheduleChecks(long delayMs) {
        sequenceNumber++;
        timer.cancel();
        if (replica.isLeader()) {
            timer = context.loop().schedule(delayMs, () -> runIfSilent(this::checkFollowers));
        }
    }

    private void runIfSilent(Runnable step) {
        long remainingMs = context.timeouts().getSilenceTimeoutMs() - getSilenceMs();
        if (remainingMs > 0) {
            scheduleChecks(remainingMs);
        } else {
            step.run();
        }
    }

    private void checkFollowers() {
        runCheck(peers, context.timeouts().leaseMs(), this::checkOwnUplink, this::scheduleRetry);
    }

    /** The timeout grows with the silence: after a long cut, a hub may have hundreds of handshakes waiting. */
    private void checkOwnUplink(NodeId follower) {
        long timeoutMs = Math.min(getSilenceMs() / 2, 2 * context.timeouts().leaseMs());
        runCheck(gateways, timeoutMs, _ -> scheduleRetry(), () -> confirmFollower(follower));
    }

    private void confirmFollower(NodeId follower) {
        runCheck(
                List.of(follower),
                context.timeouts().getSilenceTimeoutMs(),
                this::transferLeadership,
                this::scheduleRetry);
    }

    private void transferLeadership(NodeId follower) {
        LOGGER.warn(
                "{} hands leadership over to {}, which reaches the hubs: no hub has answered for {} ms",
                context.id(),
                follower,
                getSilenceMs());
        scheduleRetry();
        replica.transferLeadership(follower::equals);
    }

    private void scheduleRetry() {
        scheduleChecks(RETRY_INTERVAL_MS);
    }

    private void runCheck(List<NodeId> servers, long timeoutMs, Consumer<NodeId> onSuccess, Runnable onFailure) {
        long expectedSequenceNumber = sequenceNumber;
        long expectedSilenceStartMs = silenceStartMs;
        Consumer<Runnable> runStep = step -> {
            if (sequenceNumber == expectedSequenceNumber) {
                runIfSilent(silenceStartMs == expectedSilenceStartMs ? step : this::checkFollowers);
            }
        };
        Futures.runAfter(
                context.loop(),
                callAny(servers, timeoutMs),
                server -> runStep.accept(() -> onSuccess.accept(server)),
                () -> runStep.accept(onFailure));
    }

    /** Returns the first of {@code servers} to answer, and fails if none does. */
    private CompletableFuture<NodeId> callAny(List<NodeId> servers, long timeoutMs) {
        CompletableFuture<NodeId> firstServer = new CompletableFuture<>();
        Futures.awaitAll(servers.stream()
                        .map(server -> rpc.call(server, Empty.getDefaultInstance(), timeoutMs)
                                .thenApply(_ -> firstServer.complete(server))))
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        firstServer.completeExceptionally(failure);
                    }
                });
        return firstServer;
    }

    private long getSilenceMs() {
        return context.loop().getMonotonicTimeMs() - silenceStartMs;
    }
}
