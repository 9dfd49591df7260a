package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The archives that take part in each store's running step. That is all three, because an absent one may hold operations that the
 * others lack. Two suffice if the request's {@code max_uploaded_position} rules that out. Confined to the event loop.
 */
final class StepParticipants {
    private final List<NodeId> allNodes;
    private final ArchiveStorage storage;
    private final HistoryClient client;
    private final Map<Integer, List<NodeId>> nodesByStore = new HashMap<>();

    StepParticipants(NodeId localNode, ArchiveStorage storage, HistoryClient client) {
        this.allNodes = localNode.getGroupMembers();
        this.storage = storage;
        this.client = client;
    }

    /** Must begin every step. */
    CompletableFuture<Void> selectNodes(int store, HistoryRequest step) {
        nodesByStore.remove(store);
        if (!step.hasMaxUploadedPosition() || storage.getPosition(store) < step.getMaxUploadedPosition()) {
            return CompletableFuture.completedFuture(null);
        }
        return Futures.awaitAll(allNodes.stream()
                        .map(node -> client.getPositions(node)
                                .handle((_, failure) -> failure == null ? List.of(node) : List.<NodeId>of())))
                .thenApply(answers -> answers.stream().flatMap(List::stream).toList())
                .thenAccept(nodes -> nodesByStore.put(store, nodes.size() > allNodes.size() / 2 ? nodes : allNodes));
    }

    CompletableFuture<List<Long>> readPositions(int store) {
        return Futures.awaitAll(getNodes(store).stream()
                .map(node -> client.getPositions(node).thenApply(positions -> positions.get(store))));
    }

    /** Fails while a participant may still take history from the nodes of {@code store}. */
    CompletableFuture<List<Long>> readClosedPositions(int store) {
        HistoryRequest request =
                HistoryRequest.newBuilder().setGetClosedPosition(store).build();
        return Futures.awaitAll(getNodes(store).stream()
                .map(node -> client.callHub(node.replica(), node.group(), request)
                        .thenApply(HistoryResponse::getClosedPosition)));
    }

    private List<NodeId> getNodes(int store) {
        return nodesByStore.getOrDefault(store, allNodes);
    }
}
