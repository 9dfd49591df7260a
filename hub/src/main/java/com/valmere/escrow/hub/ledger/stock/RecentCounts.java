package com.valmere.escrow.hub.ledger.stock;

import com.valmere.escrow.hub.ledger.session.Session;
import com.valmere.escrow.hub.ledger.table.Item;
import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.RecentCount;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/** The shard's latest counts, so that the correction of a mistyped one can undo its effect on unlocated stock. */
public final class RecentCounts {
    private static final long CORRECTION_WINDOW_MS = 3_600_000;
    private static final int CAPACITY = 65_536;

    private final Long2ObjectLinkedOpenHashMap<RecentCount> counts = new Long2ObjectLinkedOpenHashMap<>();

    /**
     * Removes the store's previous count of the item. Returns it if a count at {@code recordedAtMs} corrects it, which
     * requires an unchanged {@code record}, and otherwise the default instance.
     */
    RecentCount takeCorrectedCount(Item item, Session session, long record, long recordedAtMs) {
        RecentCount previous = counts.remove(StockRecords.getPairKey(session.getStore(), item.getIndex()));
        boolean isCorrected = previous != null
                && previous.getStock() == record
                && Math.abs(recordedAtMs - previous.getRecordedAtMs()) <= CORRECTION_WINDOW_MS;
        return isCorrected ? previous : RecentCount.getDefaultInstance();
    }

    /** Ignores a count that has no time, or has changed nothing. */
    void addCount(RecentCount count) {
        if (count.getRecordedAtMs() != 0 && count.getRecordChange() != 0) {
            counts.put(StockRecords.getPairKey(count.getStore(), count.getItemIndex()), count);
            if (counts.size() > CAPACITY) {
                counts.removeFirst();
            }
        }
    }

    public void saveTo(LedgerImage.Builder image) {
        image.addAllRecentCounts(counts.values());
    }

    public void restoreFrom(LedgerImage image) {
        image.getRecentCountsList().forEach(this::addCount);
    }
}
