package com.valmere.escrow.hub.outbox;

import com.valmere.escrow.hub.http.ActionDocuments;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.ActionProgress;
import com.valmere.escrow.hub.wire.ActionProgress.State;
import com.valmere.escrow.hub.wire.CommandResult;
import com.valmere.escrow.hub.wire.ExternalAction;
import com.valmere.escrow.hub.wire.LedgerCommand;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.UpdateAction;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.concurrent.CompletableFuture;

/**
 * Commits the result of an attempt at the shard's current leader, which need not be this node any more. Only this node
 * knows the result, so it retries until a leader has answered. Confined to the node's event loop.
 */
final class ResultRecorder {
    private static final long RETRY_DELAY_MS = 100;

    private final NodeContext context;
    private final LedgerClient client;

    ResultRecorder(NodeContext context, LedgerClient client) {
        this.context = context;
        this.client = client;
    }

    static LedgerCommand createUpdate(long id, int expectedRevision, ActionProgress progress) {
        return LedgerCommand.newBuilder()
                .setUpdateAction(UpdateAction.newBuilder()
                        .setId(id)
                        .setExpectedRevision(expectedRevision)
                        .setProgress(progress))
                .build();
    }

    /** {@code action} has the revision that opened the attempt. The future never fails. */
    CompletableFuture<Void> recordResult(ExternalAction action, ActionProgress result) {
        return client.submit(context.id().group(), createUpdate(action.getId(), action.getRevision(), result))
                .thenCompose(outcome ->
                        outcome.getStatus() != CommandResult.Status.STATUS_OK && result.getState() == State.STATE_DONE
                                ? recordLateSuccess(action, result)
                                : CompletableFuture.completedFuture(null))
                .exceptionallyCompose(_ -> Futures.createTimer(context.loop(), RETRY_DELAY_MS)
                        .thenCompose(_ -> recordResult(action, result)));
    }

    /** A 2xx proves that the action has run, whatever another leader has concluded since. An operator's decision stays. */
    private CompletableFuture<Void> recordLateSuccess(ExternalAction action, ActionProgress result) {
        LedgerQuery query =
                LedgerQuery.newBuilder().setGetAction(action.getId()).build();
        String key = ActionDocuments.getIdempotencyKey(action);
        return client.query(context.id().group(), query, false)
                .thenCompose(answer -> answer.getActionsList().stream()
                        .filter(current -> current.getRevision() > action.getRevision()
                                && current.getProgress().getState() != State.STATE_DONE
                                && !current.getProgress().getIsResolved()
                                && ActionDocuments.getIdempotencyKey(current).equals(key))
                        .findAny()
                        .map(current -> recordResult(
                                current,
                                result.toBuilder()
                                        .setAttemptCount(current.getProgress().getAttemptCount())
                                        .build()))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }
}
