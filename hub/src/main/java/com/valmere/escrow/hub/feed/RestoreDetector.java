package com.valmere.escrow.hub.feed;

import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.LedgerQuery;
import com.valmere.escrow.hub.wire.RestorePositions;
import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.wire.StorePositions;
import com.valmere.escrow.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Detects that a consumer has read positions which a restore of the hubs has lost. No node can tell whether the store
 * was rolled back too, and has other operations there now.
 */
record RestoreDetector(LedgerClient ledger, int shardCount, boolean allowsStale) {
    /** Moves {@code cursor} back to the backup of each restore that it has not seen, and returns whether a position changed. */
    CompletableFuture<Boolean> rewindCursor(FeedCursor cursor) {
        if (cursor.getLastStore() == 0) {
            return CompletableFuture.completedFuture(false);
        }
        return Futures.awaitAll(IntStream.rangeClosed(1, shardCount)
                        .mapToObj(shard -> ledger.query(
                                shard,
                                LedgerQuery.newBuilder()
                                        .setListRestoresAfterMs(cursor.getRestoreTimeMs(shard))
                                        .build(),
                                allowsStale)))
                .thenApply(results -> {
                    FeedCursor original = cursor.copyCursor();
                    for (int shard = 1; shard <= shardCount; shard++) {
                        for (RestorePositions restore : results.get(shard - 1).getRestoresList()) {
                            applyRestore(cursor, shard, restore);
                        }
                    }
                    return cursor.streamStores()
                            .anyMatch(store -> cursor.getPosition(store) < original.getPosition(store));
                });
    }

    /** Only the nodes of a store's home shard have its history. */
    private void applyRestore(FeedCursor cursor, int shard, RestorePositions restore) {
        StorePositions positions = restore.getPositions();
        cursor.streamStores()
                .filter(store -> Keys.getHomeShard(store, shardCount) == shard)
                .forEach(store -> {
                    int index = positions.getStoresList().indexOf(store);
                    long readPosition = cursor.getReadPosition(store);
                    cursor.rewindPosition(store, index < 0 ? 0 : positions.getPositions(index));
                    if (restore.getIsBackupVersion1()) {
                        cursor.setReadPosition(store, readPosition);
                    }
                });
        cursor.advanceRestoreTime(shard, restore.getRecordedAtMs());
    }
}
