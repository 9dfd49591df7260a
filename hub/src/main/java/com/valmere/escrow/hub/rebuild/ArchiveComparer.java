package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Compares this node's history of a store with its two peers', by content. Confined to the event loop. */
record ArchiveComparer(NodeContext context, ArchiveStorage storage, HistoryDigests digests, HistoryClient client) {
    /** Returns the digest of the part of {@code range} that this node has archived and not pruned. */
    CompletableFuture<HistoryDigest> computeDigest(HistoryDigest range) {
        long lastPosition = Math.min(range.getLastPosition(), storage.getPosition(range.getStore()));
        List<Extent> extents = storage.getExtents(range.getStore(), range.getAfterPosition(), lastPosition);
        return context.loop()
                .runInBackground(() -> digests.computeDigest(
                        range.toBuilder().setLastPosition(lastPosition).build(), extents));
    }

    /** A hub that lags is no fork. Fails unless both peers answer. */
    CompletableFuture<Boolean> detectFork(int store) {
        return compareRange(store, 0, storage.getPosition(store));
    }

    private CompletableFuture<Boolean> compareRange(int store, long afterPosition, long lastPosition) {
        if (afterPosition >= lastPosition) {
            return CompletableFuture.completedFuture(false);
        }
        HistoryRequest request = HistoryRequest.newBuilder()
                .setGetDigest(HistoryDigest.newBuilder()
                        .setStore(store)
                        .setAfterPosition(afterPosition)
                        .setLastPosition(lastPosition))
                .build();
        return callAllHubs(request).thenCompose(responses -> {
            List<HistoryDigest> hubs =
                    responses.stream().map(HistoryResponse::getDigest).toList();
            long commonAfterPosition = hubs.stream()
                    .mapToLong(HistoryDigest::getAfterPosition)
                    .max()
                    .orElseThrow();
            long commonLastPosition = hubs.stream()
                    .mapToLong(HistoryDigest::getLastPosition)
                    .min()
                    .orElseThrow();
            return commonAfterPosition == afterPosition && commonLastPosition == lastPosition
                    ? CompletableFuture.completedFuture(Set.copyOf(hubs).size() > 1)
                    : compareRange(store, commonAfterPosition, commonLastPosition);
        });
    }

    /** Calls this shard's node at every hub, including this one. */
    private CompletableFuture<List<HistoryResponse>> callAllHubs(HistoryRequest request) {
        return Futures.awaitAll(context.id().getGroupMembers().stream()
                .map(node -> client.callHub(node.replica(), node.group(), request)));
    }
}
