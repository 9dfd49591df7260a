package com.valmere.escrow.hub.ledger.table;

/** Arithmetic on quantities that stores report. */
public final class Quantities {
    /** About 2,000 times the largest import. The sum of any three quantities still fits a long. */
    public static final long LIMIT = 1L << 61;

    private Quantities() {}

    /** Saturates instead of throwing, since an exception would halt all three replicas on the same command. */
    public static long add(long first, long second) {
        return Math.clamp(first + second, -LIMIT, LIMIT);
    }
}
