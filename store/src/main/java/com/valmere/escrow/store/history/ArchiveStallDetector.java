package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.wire.Fetch;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * Detects a gateway that answers reports but archives nothing, as with a hung or full disk. Time counts only while the hubs
 * answer, so a cut is no stall. The timeout doubles with each stall, because in a storm every gateway has a queue of stores.
 */
final class ArchiveStallDetector {
    private static final long MIN_TIMEOUT_MS = 10_000;
    private static final long MAX_TIMEOUT_MS = 80_000;

    private final Runnable onStall;

    /** A gateway fetches the first chunks of later blocks before the rest of the current one. */
    private final Long2IntOpenHashMap maxOffsetByAfterPosition = new Long2IntOpenHashMap();

    private long timeoutMs = MIN_TIMEOUT_MS;
    private long stalledMs;
    private boolean hasHubMessage;

    ArchiveStallDetector(Runnable onStall) {
        this.onStall = onStall;
    }

    void recordHubMessage() {
        hasHubMessage = true;
    }

    /** Fetches wait behind bulk directives on the store's link, so their delay is no stall of the gateway. */
    void recordBulkDirectives() {
        stalledMs = 0;
    }

    /** In a storm, the gateway of every hub defers backlogs, each for a bounded time. */
    void recordDeferral() {
        stalledMs = 0;
    }

    /** A repeated fetch is no progress: a gateway that cannot write fetches the same block indefinitely. */
    void recordFetch(Fetch fetch) {
        if (fetch.getOffset() > maxOffsetByAfterPosition.getOrDefault(fetch.getAfterPosition(), -1)) {
            maxOffsetByAfterPosition.put(fetch.getAfterPosition(), fetch.getOffset());
            stalledMs = 0;
        }
    }

    void recordProgress() {
        timeoutMs = MIN_TIMEOUT_MS;
        restartTimeout();
    }

    void restartTimeout() {
        maxOffsetByAfterPosition.clear();
        stalledMs = 0;
    }

    /** Records that the store has waited for the archive for another {@code durationMs}. */
    void recordWait(long durationMs) {
        stalledMs += hasHubMessage ? durationMs : 0;
        hasHubMessage = false;
        if (stalledMs >= timeoutMs) {
            timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
            restartTimeout();
            onStall.run();
        }
    }
}
