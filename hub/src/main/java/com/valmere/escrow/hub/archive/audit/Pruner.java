package com.valmere.escrow.hub.archive.audit;

import com.valmere.escrow.hub.LedgerClient;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.storage.Extent;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.PositionsByStore;
import com.valmere.escrow.hub.wire.QueryResult;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Deletes the history that the audit checkpoint of every shard covers. Confined to the event loop. */
public final class Pruner {
    private static final long POLL_INTERVAL_MS = 10_000;

    private final NodeContext context;
    private final LedgerClient ledger;
    private final ArchiveStorage storage;

    public Pruner(NodeContext context, LedgerClient ledger, ArchiveStorage storage) {
        this.context = context;
        this.ledger = ledger;
        this.storage = storage;
    }

    public void start() {
        context.loop().execute(() -> Futures.repeatThrottled(context.loop(), POLL_INTERVAL_MS, this::pruneStores));
    }

    /** Returns, for each of this node's stores, the end of its leading blocks that are older than {@code timeMs}. */
    static CompletableFuture<PositionsByStore> findPositionsBefore(
            NodeContext context, ArchiveStorage storage, long timeMs) {
        int[] stores = storage.getStores();
        List<List<Extent>> histories = Arrays.stream(stores)
                .mapToObj(store -> storage.getExtents(store, 0, Long.MAX_VALUE))
                .toList();
        return context.loop().runInBackground(() -> {
            long[] positions = new long[stores.length == 0 ? 0 : stores[stores.length - 1] + 1];
            for (int i = 0; i < stores.length; i++) {
                positions[stores[i]] = findPositionBefore(storage, histories.get(i), timeMs);
            }
            return Positions.of(positions);
        });
    }

    private static long findPositionBefore(ArchiveStorage storage, List<Extent> extents, long timeMs)
            throws IOException {
        long position = 0;
        for (Extent extent : extents) {
            if (storage.readHeader(extent).getLastTimeMs() >= timeMs) {
                break;
            }
            position = extent.lastPosition();
        }
        return position;
    }

    /** A stale replica has an older checkpoint, which only delays the deletion. */
    private CompletableFuture<Boolean> pruneStores() {
        LedgerQuery query = LedgerQuery.newBuilder().setGetCheckpoint(true).build();
        return Futures.awaitAll(IntStream.rangeClosed(1, context.shardCount())
                        .mapToObj(shard -> ledger.query(shard, query, true)))
                .thenCompose(results -> {
                    List<PositionsByStore> checkpoints =
                            results.stream().map(QueryResult::getCheckpoint).toList();
                    return Futures.awaitAll(Arrays.stream(storage.getStores())
                            .mapToObj(store -> storage.pruneHistory(store, Positions.getLowest(checkpoints, store))));
                })
                .thenApply(_ -> false);
    }
}
