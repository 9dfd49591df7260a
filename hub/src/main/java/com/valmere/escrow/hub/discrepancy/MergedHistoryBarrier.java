package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.query.MergedPositions;
import com.valmere.escrow.hub.archive.query.MergedPositions.MergedPosition;
import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.runtime.Futures;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.concurrent.CompletableFuture;

/** Waits until this node's archive holds what the ledger has merged of its stores. Confined to the event loop. */
public record MergedHistoryBarrier(
        NodeContext context, LedgerClient ledger, ArchiveStorage storage, SourcePositions sources) {
    private static final long CATCH_UP_TIMEOUT_MS = 2_500;

    /** Fails if the archive does not get there in time, except for history that only a partitioned store has. */
    public CompletableFuture<?> awaitMergedHistory() {
        int shard = context.id().group();
        return new MergedPositions(ledger, context.shardCount())
                .readPositions(1, Limits.MAX_STORE_COUNT, false)
                .thenCompose(stores -> Futures.awaitAll(stores.stream()
                        .filter(merged -> Keys.getHomeShard(merged.store(), context.shardCount()) == shard)
                        .filter(merged -> storage.getPosition(merged.store()) < merged.position())
                        .map(this::awaitStore)));
    }

    private CompletableFuture<Void> awaitStore(MergedPosition merged) {
        int store = merged.store();
        return storage.awaitPosition(store, merged.position(), CATCH_UP_TIMEOUT_MS)
                .thenAccept(position -> {
                    boolean isObtainable = !merged.isPartitioned() || sources.findLeadingPeer(store, position) != null;
                    if (position < merged.position() && isObtainable) {
                        throw new UnavailableException(
                                context.id() + " is still fetching the history of store " + store);
                    }
                });
    }
}
