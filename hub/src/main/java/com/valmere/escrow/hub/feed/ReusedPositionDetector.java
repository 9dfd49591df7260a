package com.valmere.escrow.hub.feed;

import com.valmere.escrow.hub.ledger.session.Generations;
import com.valmere.escrow.hub.routing.LedgerClient;
import com.valmere.escrow.hub.wire.StoreRebuild;
import com.valmere.escrow.runtime.UnavailableException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Detects a store that restarts at positions which a consumer has already read. That happens when a restore of the hubs
 * loses a rebuild, and the next rebuild chooses the same generation.
 *
 * <p>A cursor has the time of the latest rebuild that the ledger had after its page was read. Without a restore, every
 * later rebuild starts above the cursor's position.
 */
record ReusedPositionDetector(LedgerClient ledger, boolean allowsStale) {
    /** Every shard records every rebuild, but only the times of one shard are comparable. */
    private static final int SHARD = 1;

    /** Call it after the page was read, from {@code start} to {@code end}. Fails with 409 if {@code start} must go back. */
    CompletableFuture<?> checkPage(FeedCursor start, FeedCursor end) {
        if (end.streamStores().allMatch(store -> Generations.getGeneration(end.getPosition(store)) == 0)) {
            return CompletableFuture.completedFuture(null);
        }
        return ledger.readRebuilds(SHARD, allowsStale).thenAccept(image -> {
            List<StoreRebuild> rebuilds = image.getRebuildsList();
            List<StoreRebuild> reusingRebuilds = rebuilds.stream()
                    .filter(rebuild -> reusesPositions(rebuild, start))
                    .toList();
            rebuilds.forEach(rebuild -> end.advanceRebuildTime(rebuild.getRecordedAtMs()));
            if (!reusingRebuilds.isEmpty()) {
                reusingRebuilds.forEach(rebuild -> start.rewindPosition(
                        rebuild.getStore(), rebuild.getRestartPoint().getArchivedPosition()));
                start.advanceRebuildTime(end.getRebuildTimeMs());
                throw start.createRestoreProblem(
                        "the hubs were restored from a backup, and a store has restarted at positions which this cursor has read; cursor reads those positions again");
            }
            if (allowsStale) {
                requireKnownGenerations(start, end, rebuilds);
            }
        });
    }

    private static boolean reusesPositions(StoreRebuild rebuild, FeedCursor cursor) {
        return cursor.getRebuildTimeMs() > 0
                && rebuild.getRecordedAtMs() > cursor.getRebuildTimeMs()
                && rebuild.getStore() >= cursor.getFirstStore()
                && rebuild.getRestartPoint().getPosition() <= cursor.getPosition(rebuild.getStore());
    }

    /** A stale replica can lack a rebuild whose generation is archived. The next page would take that for a reuse. */
    private static void requireKnownGenerations(FeedCursor start, FeedCursor end, List<StoreRebuild> rebuilds) {
        Map<Integer, Long> restartPositionByStore = new HashMap<>();
        rebuilds.forEach(rebuild -> restartPositionByStore.put(
                rebuild.getStore(), rebuild.getRestartPoint().getPosition()));
        end.streamStores().forEach(store -> {
            long knownPosition = Math.max(start.getPosition(store), restartPositionByStore.getOrDefault(store, 0L));
            if (Generations.getGenerationStart(end.getPosition(store)) > knownPosition) {
                throw new UnavailableException("this hub's ledger lacks the latest rebuild of store " + store);
            }
        });
    }
}
