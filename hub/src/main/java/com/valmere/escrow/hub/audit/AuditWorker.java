package com.valmere.escrow.hub.audit;

import com.valmere.escrow.hub.wire.AuditRequest;
import com.valmere.escrow.hub.wire.AuditResponse;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps this node's {@link AuditSession}s, and answers their coordinators' polls. Confined to the event loop. */
public final class AuditWorker {
    private static final long POLL_DURATION_MS = 1_500;

    /** Each holds a frozen ledger and the sums of the whole archive. */
    private static final int MAX_SESSION_COUNT = 2;
    /** Several keep-alive intervals of a coordinator. */
    private static final long IDLE_TIMEOUT_MS = 8_000;

    private final AuditSession.Resources resources;
    private final NodeContext context;
    private final Long2ObjectLinkedOpenHashMap<AuditSession> sessions = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Long, CompletableFuture<Void>> preconditionResultById = new HashMap<>();
    private final Long2LongOpenHashMap pollTimeMsById = new Long2LongOpenHashMap();
    private volatile Supplier<CompletableFuture<Void>> precondition = () -> CompletableFuture.completedFuture(null);

    public AuditWorker(AuditSession.Resources resources) {
        this.resources = resources;
        this.context = resources.context();
        context.loop().scheduleRepeatedly(IDLE_TIMEOUT_MS, this::closeIdleSessions);
    }

    /** Sets a check whose failure becomes the error of each new session. Thread-safe. */
    public void setPrecondition(Supplier<CompletableFuture<Void>> precondition) {
        this.precondition = precondition;
    }

    public CompletableFuture<AuditResponse> handleRequest(AuditRequest request) {
        long id = request.getId();
        if (request.hasCapture() && !sessions.containsKey(id)) {
            closeIdleSessions();
            if (sessions.size() < MAX_SESSION_COUNT) {
                sessions.put(id, new AuditSession(resources, id));
            }
        }
        AuditSession session = sessions.get(id);
        if (session == null || !session.canRunStep(request)) {
            return CompletableFuture.completedFuture(createError(
                    request.hasCapture() ? "it is busy with other audits" : "it restarted during the audit"));
        }
        pollTimeMsById.put(id, context.loop().getMonotonicTimeMs());
        if (request.hasClose()) {
            closeSession(id);
        }
        AuditResponse running = AuditResponse.newBuilder().setIsRunning(true).build();
        CompletableFuture<AuditResponse> step = session.runStep(request);
        if (request.hasCapture()) {
            step = step.thenCombine(
                    preconditionResultById.computeIfAbsent(id, _ -> precondition.get()), (response, _) -> response);
        }
        return Futures.awaitOrElse(context.loop(), step, POLL_DURATION_MS, running)
                .exceptionally(failure -> createError(Futures.describeFailure(failure)));
    }

    private AuditResponse createError(String reason) {
        return AuditResponse.newBuilder().setError(context.id() + ": " + reason).build();
    }

    private void closeIdleSessions() {
        long nowMs = context.loop().getMonotonicTimeMs();
        for (long id : sessions.keySet().toLongArray()) {
            if (nowMs - pollTimeMsById.get(id) >= IDLE_TIMEOUT_MS) {
                closeSession(id);
            }
        }
    }

    private void closeSession(long id) {
        pollTimeMsById.remove(id);
        preconditionResultById.remove(id);
        sessions.remove(id).close();
    }
}
