package com.valmere.escrow.hub.availability;

import com.valmere.escrow.hub.routing.BackupProblems;
import com.valmere.escrow.hub.wire.AvailabilityQuery;
import com.valmere.escrow.hub.wire.AvailabilityRequest;
import com.valmere.escrow.hub.wire.AvailabilityResponse;
import com.valmere.escrow.hub.wire.AvailabilityResult;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Sends the queries of one consistency level to one shard, in batches. It uses the replica in this hub and, while that fails,
 * one in another hub. Confined to the availability loop.
 */
final class ShardClient {
    /** The network thread, which also carries the borrows, pays for each message. */
    private static final long BATCH_INTERVAL_MS = 2;

    /** Keeps a message far below the network's limit, even with the longest skus. */
    private static final int MAX_BATCH_CELL_COUNT = 20_000;

    /** Outlasts an election. */
    private static final long RETRY_PERIOD_MS = 3_000;

    private static final long RETRY_DELAY_MS = 50;
    private static final long PROBE_INTERVAL_MS = 1_000;

    private record PendingQuery(AvailabilityQuery query, CompletableFuture<AvailabilityResult> result) {}

    private final EventLoop loop;
    private final NodeId nearestReplica;
    private final boolean allowsStale;
    private final BiFunction<NodeId, AvailabilityRequest, CompletableFuture<AvailabilityResponse>> transport;
    private final Batcher<PendingQuery> batcher;
    private int preferredHub;
    private long nextProbeTimeMs;

    /** @param transport fails within {@link ReplicaServer#TIMEOUT_MS} if the replica does not answer */
    ShardClient(
            EventLoop loop,
            NodeId nearestReplica,
            boolean allowsStale,
            BiFunction<NodeId, AvailabilityRequest, CompletableFuture<AvailabilityResponse>> transport) {
        this.loop = loop;
        this.nearestReplica = nearestReplica;
        this.allowsStale = allowsStale;
        this.transport = transport;
        this.batcher = new Batcher<>(loop, BATCH_INTERVAL_MS, this::sendQueries);
        this.preferredHub = nearestReplica.replica();
        this.nextProbeTimeMs = loop.getMonotonicTimeMs();
    }

    CompletableFuture<AvailabilityResult> sendQuery(AvailabilityQuery query) {
        PendingQuery pending = new PendingQuery(query, new CompletableFuture<>());
        batcher.add(pending);
        return pending.result();
    }

    private void sendQueries(List<PendingQuery> queries) {
        probeNearestReplica();
        int firstIndex = 0;
        int cellCount = 0;
        for (int index = 0; index < queries.size(); index++) {
            AvailabilityQuery query = queries.get(index).query();
            cellCount += query.getSkusCount() * query.getMaxStoreCount();
            if (cellCount >= MAX_BATCH_CELL_COUNT || index == queries.size() - 1) {
                sendBatch(queries.subList(firstIndex, index + 1));
                firstIndex = index + 1;
                cellCount = 0;
            }
        }
    }

    private void sendBatch(List<PendingQuery> batch) {
        AvailabilityRequest.Builder request = AvailabilityRequest.newBuilder().setAllowsStale(allowsStale);
        batch.forEach(pending -> request.addQueries(pending.query()));
        callWithFailover(request.build(), preferredHub, loop.getMonotonicTimeMs() + RETRY_PERIOD_MS)
                .whenComplete((response, failure) -> {
                    for (int index = 0; index < batch.size(); index++) {
                        CompletableFuture<AvailabilityResult> result =
                                batch.get(index).result();
                        if (failure != null) {
                            result.completeExceptionally(failure);
                        } else if (response.getIsSuperseded()) {
                            result.completeExceptionally(
                                    BackupProblems.createSupersededProblem(nearestReplica.group()));
                        } else {
                            result.complete(response.getResults(index));
                        }
                    }
                });
    }

    private CompletableFuture<AvailabilityResponse> callWithFailover(
            AvailabilityRequest request, int hub, long deadlineMs) {
        return transport
                .apply(NodeId.ofHub(hub, nearestReplica.group()), request)
                .exceptionallyCompose(_ -> {
                    int nextHub = hub % NodeId.REPLICA_COUNT + 1;
                    if (preferredHub == hub) {
                        preferredHub = nextHub;
                    }
                    if (loop.getMonotonicTimeMs() >= deadlineMs) {
                        throw new UnavailableException("no replica of shard " + nearestReplica.group()
                                + (allowsStale ? " answers" : " confirms that it is current"));
                    }
                    return Futures.createTimer(loop, RETRY_DELAY_MS)
                            .thenCompose(_ -> callWithFailover(request, nextHub, deadlineMs));
                });
    }

    /** No query waits for a replica that has failed, until it has answered a probe. */
    private void probeNearestReplica() {
        if (preferredHub != nearestReplica.replica() && loop.getMonotonicTimeMs() >= nextProbeTimeMs) {
            nextProbeTimeMs = loop.getMonotonicTimeMs() + PROBE_INTERVAL_MS;
            transport
                    .apply(
                            nearestReplica,
                            AvailabilityRequest.newBuilder()
                                    .setAllowsStale(allowsStale)
                                    .build())
                    .thenRun(() -> preferredHub = nearestReplica.replica());
        }
    }
}
