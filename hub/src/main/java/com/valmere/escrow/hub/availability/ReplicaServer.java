package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.availability.ReadPermits.Permit;
import com.valmere.escrow.hub.wire.AvailabilityRequest;
import com.valmere.escrow.hub.wire.AvailabilityResponse;
import com.valmere.escrow.hub.wire.AvailabilityResult;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.UnavailableException;
import com.valmere.escrow.runtime.http.Problem;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers requests from this node's replica, in the gaps between the ledger's commands. Confined to the availability loop. */
final class ReplicaServer {
    /** The caller asks another replica after this time. */
    static final long TIMEOUT_MS = 1_000;

    private static final long RETRY_DELAY_MS = 1;
    private static final AvailabilityResponse SUPERSEDED =
            AvailabilityResponse.newBuilder().setIsSuperseded(true).build();

    private final EventLoop loop;
    private final ReadPermits permits;
    private final LinkSampler links;
    private final Queue<PendingRead> pendingReads = new ArrayDeque<>();
    private boolean isRunScheduled;

    ReplicaServer(EventLoop loop, ReadPermits permits, LinkSampler links) {
        this.loop = loop;
        this.permits = permits;
        this.links = links;
    }

    CompletableFuture<AvailabilityResponse> handleRequest(AvailabilityRequest request) {
        long arrivalTimeMs = loop.getMonotonicTimeMs();
        return (request.getAllowsStale() ? permits.acquireStale() : permits.acquireCurrent())
                .thenCompose(permit -> queueRead(new PendingRead(request, permit, arrivalTimeMs)))
                // The only problem with which a leader answers a read.
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof Problem
                        ? CompletableFuture.completedFuture(SUPERSEDED)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<AvailabilityResponse> queueRead(PendingRead read) {
        pendingReads.add(read);
        if (!isRunScheduled) {
            isRunScheduled = true;
            loop.execute(this::runReads);
        }
        return read.response;
    }

    private void runReads() {
        while (!pendingReads.isEmpty() && pendingReads.element().tryFinish()) {
            pendingReads.remove();
        }
        isRunScheduled = !pendingReads.isEmpty();
        if (isRunScheduled) {
            loop.schedule(RETRY_DELAY_MS, this::runReads);
        }
    }

    private final class PendingRead {
        final CompletableFuture<AvailabilityResponse> response = new CompletableFuture<>();
        private final AvailabilityResponse.Builder results = AvailabilityResponse.newBuilder();
        private final AvailabilityRequest request;
        private final Permit permit;
        private final long arrivalTimeMs;
        private @Nullable QueryExecution execution;

        PendingRead(AvailabilityRequest request, Permit permit, long arrivalTimeMs) {
            this.request = request;
            this.permit = permit;
            this.arrivalTimeMs = arrivalTimeMs;
        }

        /** Returns false if a command has interrupted the reading. */
        boolean tryFinish() {
            long nowMs = loop.getMonotonicTimeMs();
            if (!permit.reader().isValid() || nowMs - arrivalTimeMs > TIMEOUT_MS) {
                response.completeExceptionally(new UnavailableException("the replica is catching up"));
                return true;
            }
            Boolean isSuperseded = permit.reader().tryReadSuperseded();
            if (isSuperseded == null || (!isSuperseded && !tryRunQueries(nowMs))) {
                return false;
            }
            response.complete(isSuperseded ? SUPERSEDED : results.build());
            return true;
        }

        private boolean tryRunQueries(long nowMs) {
            long wallTimeMs = loop.getWallTimeMs();
            Long confirmedAtMs = permit.confirmedAtMs();
            long ageMs = confirmedAtMs == null ? LinkSampler.UNKNOWN : Math.max(0, arrivalTimeMs - confirmedAtMs);
            while (results.getResultsCount() < request.getQueriesCount()) {
                if (execution == null) {
                    execution = new QueryExecution(
                            request.getQueries(results.getResultsCount()),
                            permit.reader(),
                            store -> links.getSilenceMs(store, nowMs, wallTimeMs));
                }
                AvailabilityResult.Builder result = execution.tryFinish();
                if (result == null) {
                    return false;
                }
                results.addResults(result.setReplicaAgeMs(ageMs));
                execution = null;
            }
            return true;
        }
    }
}
