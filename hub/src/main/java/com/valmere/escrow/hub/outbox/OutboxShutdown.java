package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.ledger.Ledger;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Delays a node's stop until no attempt is open that the stop would leave in doubt. Confined to the node's event loop. */
final class OutboxShutdown {
    /** Lets the attempts that a stopping leader has just begun reach this node's ledger. */
    private static final long SHUTDOWN_DELAY_MS = 500;

    private final NodeContext context;
    private final Ledger ledger;
    private final Replica<?> replica;
    private final Predicate<ExternalAction> lacksDeduplication;
    private boolean isStarted;

    /** This node's requests to receivers that cannot deduplicate, until their results are committed. */
    private int unrecordedRequestCount;

    OutboxShutdown(
            NodeContext context, Ledger ledger, Replica<?> replica, Predicate<ExternalAction> lacksDeduplication) {
        this.context = context;
        this.ledger = ledger;
        this.replica = replica;
        this.lacksDeduplication = lacksDeduplication;
    }

    boolean isStarted() {
        return isStarted;
    }

    void addUnrecordedRequests(int change) {
        unrecordedRequestCount += change;
    }

    CompletableFuture<Void> start() {
        isStarted = true;
        if (unrecordedRequestCount == 0
                && ledger.getPendingActions().values().stream().noneMatch(lacksDeduplication)) {
            return CompletableFuture.completedFuture(null);
        }
        long deadlineMs = context.loop().getMonotonicTimeMs() + Outbox.SHUTDOWN_TIMEOUT_MS;
        return Futures.createTimer(context.loop(), SHUTDOWN_DELAY_MS)
                .thenCompose(_ -> awaitResults(
                        ledger.getPendingActions().values().stream()
                                .filter(action ->
                                        action.getProgress().getIsAttemptOpen() && lacksDeduplication.test(action))
                                .toList(),
                        deadlineMs));
    }

    private CompletableFuture<Void> awaitResults(List<ExternalAction> openActions, long deadlineMs) {
        boolean isWaiting = replica.hasQuorum()
                && context.loop().getMonotonicTimeMs() < deadlineMs
                && (unrecordedRequestCount > 0
                        || openActions.stream()
                                .anyMatch(action -> Objects.equals(
                                        action, ledger.getPendingActions().get(action.getId()))));
        return isWaiting
                ? Futures.createTimer(context.loop(), Outbox.POLL_INTERVAL_MS)
                        .thenCompose(_ -> awaitResults(openActions, deadlineMs))
                : CompletableFuture.completedFuture(null);
    }
}
