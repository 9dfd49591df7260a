package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.LedgerImage;

/** Totals that measure the shard's work. */
public final class WorkCounts {
    public long mergedEntryCount;
    public long borrowCount;
    public long grantCount;
    public long recallCount;

 /** The stores that rebalancing passes have planned for. */
 public long visitedStoreCount;

    public void saveTo(LedgerImage.Builder image) {
        image.addWorkCounts(mergedEntryCount)
                .addWorkCounts(borrowCount)
                .addWorkCounts(grantCount)
                .addWorkCounts(recallCount).addWorkCounts(visitedStoreCount);
    }

    public void restoreFrom(LedgerImage image) {
        mergedEntryCount = image.getWorkCounts(0);
        borrowCount = image.getWorkCounts(1);
        grantCount = image.getWorkCounts(2);
        recallCount = image.getWorkCounts(3);
 visitedStoreCount = image.getWorkCountsCount() > 4 ? image.getWorkCounts(4) : 0;
    }
}
