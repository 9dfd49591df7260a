package com.valmere.escrow.hub.archive.query;

import com.valmere.escrow.hub.wire.AuditRequest;
import com.valmere.escrow.hub.wire.AuditResponse;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.hub.wire.OperationQuery;
import com.valmere.escrow.hub.wire.RenderedResponse;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Reaches the archive nodes from any hub node. Confined to the event loop. */
public final class HistoryClient {
    /** Covers a ledger query and the reader's wait for the archive. */
    private static final long READ_TIMEOUT_MS = 8_000;

    /** Covers the two rounds of digests that a lagging hub causes. */
    private static final long FORK_TIMEOUT_MS = 2 * READ_TIMEOUT_MS;

    private static final long POSITIONS_TIMEOUT_MS = 1_000;

    /** Long enough for a suspected node of this hub to respond if it has recovered. */
    private static final long SUSPECT_TIMEOUT_MS = 50;
    /** Covers the time for which a node delays its response to a long poll. */
    private static final long AUDIT_TIMEOUT_MS = 6_500;

    private static final long SUSPICION_DURATION_MS = 5_000;

    public record Positions(long archived, long backedUp) {}

    private final NodeContext context;
    private final Rpc<HistoryRequest, HistoryResponse> rpc;
    private final Map<NodeId, Long> failureTimeMsByNode = new HashMap<>();

    public HistoryClient(NodeContext context, Rpc<HistoryRequest, HistoryResponse> rpc) {
        this.context = context;
        this.rpc = rpc;
        context.network().addDisconnectListener(this::recordFailure);
    }

    /** Asks this hub's node for the store, or another hub's when that one fails. */
    public CompletableFuture<RenderedResponse> readOperations(OperationQuery query) {
        HistoryRequest request = createReadRequest(query);
        return callAnyHub(Keys.getHomeShard(query.getStore(), context.shardCount()), request)
                .thenApply(HistoryResponse::getRendered);
    }

    CompletableFuture<RenderedResponse> readOperationsAt(NodeId node, OperationQuery query) {
        return callNode(node, createReadRequest(query), READ_TIMEOUT_MS).thenApply(HistoryResponse::getRendered);
    }

    /** Returns this hub's positions. It omits the stores of a node that does not answer. */
    public CompletableFuture<Map<Integer, Positions>> getHistoryPositions() {
        Map<Integer, Positions> positionByStore = new HashMap<>();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(shard -> NodeId.ofHub(context.id().replica(), shard))
                        .map(node -> Futures.awaitOrElse(
                                        context.loop(),
                                        readPositions(node),
                                        isSuspected(node) ? SUSPECT_TIMEOUT_MS : POSITIONS_TIMEOUT_MS,
                                        Map.of())
                                .thenAccept(positionByStore::putAll)))
                .handle((_, _) -> positionByStore);
    }

    public CompletableFuture<Int2LongMap> getArchivedPositions() {
        return getHistoryPositions().thenApply(HistoryClient::selectArchivedPositions);
    }

    public CompletableFuture<Int2LongMap> getPositions(NodeId node) {
        return readPositions(node).thenApply(HistoryClient::selectArchivedPositions);
    }

    public static Int2LongMap selectArchivedPositions(Map<Integer, Positions> positionsByStore) {
        Int2LongMap archivedByStore = new Int2LongOpenHashMap();
        positionsByStore.forEach((store, positions) -> archivedByStore.put(store.intValue(), positions.archived()));
        return archivedByStore;
    }

    private CompletableFuture<Map<Integer, Positions>> readPositions(NodeId node) {
        HistoryRequest request =
                HistoryRequest.newBuilder().setGetPositions(true).build();
        return callNode(node, request, POSITIONS_TIMEOUT_MS).thenApply(response -> {
            StorePositions positions = response.getPositions();
            Map<Integer, Positions> positionsByStore = new HashMap<>();
            for (int i = 0; i < positions.getStoresCount(); i++) {
                positionsByStore.put(
                        positions.getStores(i),
                        new Positions(positions.getPositions(i), response.getBackedUpPositions(i)));
            }
            return positionsByStore;
        });
    }

    /**
     * Returns whether the hubs have archived different branches of the history of {@code store}. Needs all three. It returns true only
     * once each has had its branch retained.
     */
    public CompletableFuture<Boolean> detectFork(int store) {
        NodeId localNode = NodeId.ofHub(context.id().replica(), Keys.getHomeShard(store, context.shardCount()));
        return detectFork(localNode, store)
                .thenCompose(isForked -> Futures.awaitAll(localNode.getGroupMembers().stream()
                                .filter(node -> isForked && !node.equals(localNode))
                                .map(node -> detectFork(node, store)))
                        .thenApply(_ -> isForked));
    }

    private CompletableFuture<Boolean> detectFork(NodeId node, int store) {
        return callNode(node, HistoryRequest.newBuilder().setDetectFork(store).build(), FORK_TIMEOUT_MS)
                .thenApply(HistoryResponse::getIsForked);
    }

    /** Polls {@code node} until the step is done. Fails with the step's error, or when the node does not answer. */
    public CompletableFuture<AuditResponse> runAuditStep(NodeId node, AuditRequest step) {
        return callNode(node, HistoryRequest.newBuilder().setAudit(step).build(), AUDIT_TIMEOUT_MS)
                .thenApply(HistoryResponse::getAudit)
                .thenCompose(response -> {
                    if (!response.getError().isEmpty()) {
                        throw new UnavailableException(response.getError());
                    }
                    return response.getIsRunning()
                            ? runAuditStep(node, step)
                            : CompletableFuture.completedFuture(response);
                });
    }

    public CompletableFuture<HistoryResponse> callThisHub(int shard, HistoryRequest request, long timeoutMs) {
        return callNode(NodeId.ofHub(context.id().replica(), shard), request, timeoutMs);
    }

    public CompletableFuture<HistoryResponse> callAnyHub(int shard, HistoryRequest request) {
        return tryHubs(hub -> isSuspected(NodeId.ofHub(hub, shard)), hub -> callHub(hub, shard, request));
    }

    /** Returns a response that fails {@code isPreferred} only if no hub gives one that passes. */
    public CompletableFuture<HistoryResponse> callAnyHub(
            int shard, HistoryRequest request, Predicate<HistoryResponse> isPreferred) {
        List<HistoryResponse> otherResponses = new ArrayList<>();
        return tryHubs(
                        hub -> isSuspected(NodeId.ofHub(hub, shard)),
                        hub -> callHub(hub, shard, request).thenApply(response -> {
                            if (!isPreferred.test(response)) {
                                otherResponses.add(response);
                                throw new UnavailableException("the response of hub " + hub + " fails isPreferred");
                            }
                            return response;
                        }))
                .exceptionallyCompose(failure -> otherResponses.isEmpty()
                        ? CompletableFuture.failedFuture(failure)
                        : CompletableFuture.completedFuture(otherResponses.getFirst()));
    }

    /** Runs {@code attempt}, which needs all nodes of a hub, at one hub after another until it succeeds. */
    public <T> CompletableFuture<T> tryWholeHubs(IntFunction<CompletableFuture<T>> attempt) {
        return tryHubs(
                hub -> IntStream.rangeClosed(1, context.shardCount())
                        .anyMatch(shard -> isSuspected(NodeId.ofHub(hub, shard))),
                attempt);
    }

    public CompletableFuture<HistoryResponse> callHub(int hub, int shard, HistoryRequest request) {
        return callNode(NodeId.ofHub(hub, shard), request, READ_TIMEOUT_MS);
    }

    /** Starts with this node's hub, and ends with the suspected ones. */
    private <T> CompletableFuture<T> tryHubs(IntPredicate isSuspected, IntFunction<CompletableFuture<T>> attempt) {
        List<Integer> hubs = IntStream.rangeClosed(1, NodeId.REPLICA_COUNT)
                .boxed()
                .sorted(Comparator.<Integer, Boolean>comparing(isSuspected::test)
                        .thenComparing(hub -> hub != context.id().replica()))
                .toList();
        CompletableFuture<T> result = attempt.apply(hubs.getFirst());
        for (int hub : hubs.subList(1, hubs.size())) {
            result = result.exceptionallyCompose(_ -> attempt.apply(hub));
        }
        return result;
    }

    public CompletableFuture<HistoryResponse> callNode(NodeId node, HistoryRequest request, long timeoutMs) {
        return rpc.call(node, request, timeoutMs).whenComplete((_, failure) -> {
            if (failure == null) {
                failureTimeMsByNode.remove(node);
            } else {
                recordFailure(node);
            }
        });
    }

    private void recordFailure(NodeId node) {
        if (node.role() == NodeId.Role.HUB && !node.equals(context.id())) {
            failureTimeMsByNode.put(node, context.loop().getMonotonicTimeMs());
        }
    }

    private boolean isSuspected(NodeId node) {
        Long failureTimeMs = failureTimeMsByNode.get(node);
        return failureTimeMs != null && context.loop().getMonotonicTimeMs() - failureTimeMs < SUSPICION_DURATION_MS;
    }

    private static HistoryRequest createReadRequest(OperationQuery query) {
        return HistoryRequest.newBuilder().setReadOperations(query).build();
    }
}
