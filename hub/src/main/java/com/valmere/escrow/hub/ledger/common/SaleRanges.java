package com.valmere.escrow.hub.ledger.common;

import com.valmere.escrow.hub.wire.SalePositions;

/** Creates and combines {@link SalePositions}. */
public final class SaleRanges {
    public static final SalePositions UNKNOWN = SalePositions.getDefaultInstance();

    private SaleRanges() {}

    /** Returns the positions {@code (after, last]} of one merge. */
    public static SalePositions createRange(long after, long last, boolean isBacklog) {
        return SalePositions.newBuilder()
                .setAfter(after)
                .setLast(last)
                .setBacklogEnd(isBacklog ? last : 0)
                .build();
    }

    public static boolean isKnown(SalePositions positions) {
        return positions.getLast() > 0;
    }

    /** Returns the smallest range that includes both, or {@link #UNKNOWN} if either is unknown. */
    public static SalePositions joinRanges(SalePositions first, SalePositions second) {
        return isKnown(first) && isKnown(second)
                ? SalePositions.newBuilder()
                        .setAfter(Math.min(first.getAfter(), second.getAfter()))
                        .setLast(Math.max(first.getLast(), second.getLast()))
                        .setBacklogEnd(Math.max(first.getBacklogEnd(), second.getBacklogEnd()))
                        .build()
                : UNKNOWN;
    }
}
