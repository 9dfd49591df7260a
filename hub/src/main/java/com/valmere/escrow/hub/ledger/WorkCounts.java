package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.LedgerImage;

/** Totals that measure the shard's work. */
final class WorkCounts {
    long mergedEntryCount;
    long borrowCount;
    long grantCount;
    long recallCount;

    void saveTo(LedgerImage.Builder image) {
        image.addWorkCounts(mergedEntryCount)
                .addWorkCounts(borrowCount)
                .addWorkCounts(grantCount)
                .addWorkCounts(recallCount);
    }

    void restoreFrom(LedgerImage image) {
        mergedEntryCount = image.getWorkCounts(0);
        borrowCount = image.getWorkCounts(1);
        grantCount = image.getWorkCounts(2);
        recallCount = image.getWorkCounts(3);
    }
}
