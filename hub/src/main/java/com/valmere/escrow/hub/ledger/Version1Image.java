package com.valmere.escrow.hub.ledger;

import com.valmere.escrow.hub.wire.LedgerImage;
import com.valmere.escrow.hub.wire.SessionImage;

/** Reduces an image to what a snapshot of release 0.1.0 has. No command of version 1 depends on the rest. */
final class Version1Image {
    private Version1Image() {}

    static LedgerImage convertImage(LedgerImage image) {
        LedgerImage.Builder converted = image.toBuilder()
                .clearFormatVersion()
                .clearRebalancer()
                .clearSellOut()
                .clearRecentBacklogKeyCount()
                .clearPrefetchHolds();
        for (SessionImage.Builder session : converted.getSessionsBuilderList()) {
            session.clearCursorTimeMs().clearTerms().clearHasMissedDirective();
        }
        return converted.build();
    }
}
