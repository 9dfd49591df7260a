package com.valmere.escrow.hub.ledger.settlement;

import com.valmere.escrow.hub.wire.RebuildsImage;

/** Bounds the fingerprints by which a shard recognizes the salvaged operations that it has merged. */
public final class SalvagedFingerprints {
    /** For all stores together: 2 MB of a snapshot, a command or a query's response. */
    public static final int MAX_COUNT = 250_000;

    private SalvagedFingerprints() {}

    /** Removes the fingerprints of the oldest rebuilds of {@code image}, until at most {@link #MAX_COUNT} remain. */
    static void evictOldest(RebuildsImage.Builder image) {
        long totalCount = 0;
        for (int index = image.getRebuildsCount() - 1; index >= 0; index--) {
            totalCount += image.getRebuilds(index).getSalvagedFingerprintsCount();
            if (totalCount > MAX_COUNT) {
                image.getRebuildsBuilder(index).clearSalvagedFingerprints();
            }
        }
    }
}
