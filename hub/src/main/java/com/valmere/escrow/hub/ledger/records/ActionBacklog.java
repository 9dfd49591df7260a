package com.valmere.escrow.hub.ledger.records;

import com.valmere.escrow.hub.recordfile.RecordList;
import com.valmere.escrow.hub.wire.ActionBacklogImage;

/**
 * Counts the pending external actions of one receiver. The oldest are loaded in memory, and the others wait in the
 * record file, so a receiver that is down or not configured costs no more memory however long that lasts.
 */
public final class ActionBacklog {
    public static final int MAX_LOADED_COUNT = 10_000;

    /** Operators' retries may take it above the maximum. */
    int loadedCount;

    long unloadedCount;

    /** If there are unloaded actions, they are those of this receiver from this index of the list on. */
    long firstUnloadedIndex;

    /** The latest {@code retry_at_ms} of any action, also of one that has ended. It affects no command. */
    long maxRetryAtMs;

    boolean isFull() {
        return loadedCount >= MAX_LOADED_COUNT;
    }

    /**
     * Waits until many actions fit, so that a page is not read again for each one.
     *
     * @param deferredCount the number of loaded actions that do not count toward the maximum
     */
    boolean shouldLoad(int deferredCount) {
        return unloadedCount > 0 && loadedCount - deferredCount <= MAX_LOADED_COUNT - RecordList.PAGE_SIZE;
    }

    void addUnloaded(long index) {
        if (unloadedCount++ == 0) {
            firstUnloadedIndex = index;
        }
    }

    ActionBacklogImage toImage() {
        return ActionBacklogImage.newBuilder()
                .setActionCount(unloadedCount)
                .setFirstIndex(firstUnloadedIndex)
                .setMaxRetryAtMs(maxRetryAtMs)
                .build();
    }

    void restore(ActionBacklogImage image) {
        unloadedCount = image.getActionCount();
        firstUnloadedIndex = image.getFirstIndex();
        maxRetryAtMs = Math.max(maxRetryAtMs, image.getMaxRetryAtMs());
    }
}
