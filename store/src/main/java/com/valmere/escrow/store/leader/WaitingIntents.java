package com.valmere.escrow.store.leader;

import com.valmere.escrow.protocol.Identity;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.http.Problem;
import com.valmere.escrow.store.link.Committer;
import com.valmere.escrow.store.log.RequestCodec;
import com.valmere.escrow.store.wire.LogRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The requests that wait for a shard to decide a signup or a gift-card issue. A timeout is never a refusal. */
final class WaitingIntents {
    private final NodeContext context;
    private final Map<Identity, CompletableFuture<LogRecord>> decisionByIdentity = new LinkedHashMap<>();

    WaitingIntents(NodeContext context) {
        this.context = context;
    }

    static Problem createUndecidedProblem() {
        return new Problem(503, "outcome_unknown", "the hub has not decided this request yet; send it again");
    }

    CompletableFuture<LogRecord> awaitDecision(Identity identity) {
        CompletableFuture<LogRecord> existing = decisionByIdentity.get(identity);
        if (existing != null) {
            return existing;
        }
        CompletableFuture<LogRecord> decision = new CompletableFuture<>();
        decisionByIdentity.put(identity, decision);
        EventLoop.Timer timeout = context.loop()
                .schedule(
                        2 * context.timeouts().borrowTimeoutMs(),
                        () -> decision.completeExceptionally(createUndecidedProblem()));
        decision.whenComplete((_, _) -> {
            timeout.cancel();
            decisionByIdentity.remove(identity, decision);
        });
        return decision;
    }

    void handleDecision(LogRecord record) {
        CompletableFuture<LogRecord> decision = decisionByIdentity.get(
                RequestCodec.getIdentity(record.getOutcome().getRequest()));
        if (decision != null) {
            decision.complete(record);
        }
    }

    void failAll() {
        List.copyOf(decisionByIdentity.values())
                .forEach(decision -> decision.completeExceptionally(Committer.createStoppedException()));
    }
}
