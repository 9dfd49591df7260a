package com.valmere.escrow.hub.rebuild;

import com.valmere.escrow.hub.archive.query.HistoryClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.archive.storage.HistoryDigests;
import com.valmere.escrow.hub.wire.HistoryDigest;
import com.valmere.escrow.hub.wire.HistoryRequest;
import com.valmere.escrow.hub.wire.HistoryResponse;
import com.valmere.escrow.protocol.wire.LogPage;
import com.valmere.escrow.protocol.wire.RetainedPage;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Compares this node's history of a store with its two peers', by content. Confined to the event loop. */
record ArchiveComparer(
        NodeContext context,
        ArchiveStorage storage,
        HistoryDigests digests,
        HistoryClient client,
        PageRetainer retainer) {
    private static final int MAX_PAGE_POSITION_COUNT = 1_024;
    private static final int MAX_PAGE_SIZE_BYTES = 384 << 10;

    /** Returns the digest of the part of {@code range} that this node has archived and not pruned. */
    CompletableFuture<HistoryDigest> computeDigest(HistoryDigest range) {
        long lastPosition = Math.min(range.getLastPosition(), storage.getPosition(range.getStore()));
        List<Extent> extents = storage.getExtents(range.getStore(), range.getAfterPosition(), lastPosition);
        return context.loop()
                .runInBackground(() -> digests.computeDigest(
                        range.toBuilder().setLastPosition(lastPosition).build(), extents));
    }

    /**
     * A hub that lags is no fork. Fails unless both peers answer. The remedy of a fork discards two archives, so all hubs retain this
     * node's differing parts before it is reported.
     */
    CompletableFuture<Boolean> detectFork(int store) {
        // Ranges that are aligned to powers of two give equal pages each time.
        return retainDifferences(store, 0, Long.highestOneBit(storage.getPosition(store)) * 2);
    }

    /** Returns whether the hubs differ in {@code (afterPosition, lastPosition]}. */
    private CompletableFuture<Boolean> retainDifferences(int store, long afterPosition, long lastPosition) {
        return compareRange(store, afterPosition, Math.min(lastPosition, storage.getPosition(store)))
                .thenCompose(isDifferent -> isDifferent
                        ? retainRange(store, afterPosition, lastPosition).thenApply(_ -> true)
                        : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Void> retainRange(int store, long afterPosition, long lastPosition) {
        if (lastPosition - afterPosition > MAX_PAGE_POSITION_COUNT) {
            return retainHalves(store, afterPosition, lastPosition);
        }
        long archivedPosition = Math.min(lastPosition, storage.getPosition(store));
        ArchivedHistory history =
                new ArchivedHistory(storage, storage.getExtents(store, afterPosition, archivedPosition));
        return context.loop()
                .runInBackground(() -> history.encodeRange(store, afterPosition, archivedPosition))
                .thenCompose(block -> block.getBytes().size() > MAX_PAGE_SIZE_BYTES && lastPosition - afterPosition > 1
                        ? retainHalves(store, afterPosition, lastPosition)
                        : retainer.retainPageAtAllHubs(RetainedPage.newBuilder()
                                .setLogId(block.getHeader().getDigest())
                                .setPage(LogPage.newBuilder()
                                        .setBlock(block.getBytes())
                                        .setIsFromArchive(true))
                                .build()));
    }

    private CompletableFuture<Void> retainHalves(int store, long afterPosition, long lastPosition) {
        long middlePosition = afterPosition + (lastPosition - afterPosition) / 2;
        return retainDifferences(store, afterPosition, middlePosition)
                .thenCompose(_ -> retainDifferences(store, middlePosition, lastPosition))
                .thenAccept(_ -> {});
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
