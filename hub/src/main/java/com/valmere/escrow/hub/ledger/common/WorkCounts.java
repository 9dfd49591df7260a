package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.LedgerImage;
import java.util.Arrays;

/** Totals that measure the shard's work. */
public final class WorkCounts {
    /** The order is part of the snapshot format. */
    public enum Kind {
        MERGED_ENTRY,
        BORROW,
        GRANT,
        RECALL,
        /** A store for which a rebalancing pass has planned one item. */
        VISITED_STORE
    }

    private final long[] counts = new long[Kind.values().length];

    @SuppressWarnings("EnumOrdinal")
    public void add(Kind kind, long count) {
        counts[kind.ordinal()] += count;
    }

    @SuppressWarnings("EnumOrdinal")
    public long get(Kind kind) {
        return counts[kind.ordinal()];
    }

    public void saveTo(LedgerImage.Builder image) {
        Arrays.stream(counts).forEach(image::addWorkCounts);
    }

    public void restoreFrom(LedgerImage image) {
        for (int i = 0; i < image.getWorkCountsCount(); i++) {
            counts[i] = image.getWorkCounts(i);
        }
    }
}
