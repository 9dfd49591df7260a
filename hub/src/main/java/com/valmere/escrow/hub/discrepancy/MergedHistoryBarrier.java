package com.valmere.escrow.hub.discrepancy;

import com.valmere.escrow.hub.archive.storage.ArchiveStorage;
import com.valmere.escrow.hub.archive.transfer.SourcePositions;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.Page;
import com.valmere.escrow.hub.wire.SessionView;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Limits;
import com.valmere.escrow.protocol.wire.SessionMode;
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
        LedgerQuery query = LedgerQuery.newBuilder()
                .setListSessions(Page.newBuilder().setLimit(Limits.MAX_STORE_COUNT))
                .build();
        return ledger.query(shard, query, false)
                .thenCompose(result -> Futures.awaitAll(result.getSessionsList().stream()
                        .filter(session -> Keys.getHomeShard(session.getStore(), context.shardCount()) == shard)
                        .filter(session -> storage.getPosition(session.getStore()) < session.getMergedPosition())
                        .map(this::awaitStore)));
    }

    private CompletableFuture<Void> awaitStore(SessionView session) {
        int store = session.getStore();
        return storage.awaitPosition(store, session.getMergedPosition(), CATCH_UP_TIMEOUT_MS)
                .thenAccept(position -> {
                    boolean isObtainable = session.getMode() != SessionMode.SESSION_MODE_PARTITIONED
                            || sources.findLeadingPeer(store, position) != null;
                    if (position < session.getMergedPosition() && isObtainable) {
                        throw new UnavailableException(
                                context.id() + " is still fetching the history of store " + store);
                    }
                });
    }
}
