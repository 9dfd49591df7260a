package com.valmere.escrow.protocol;

/** Input limits that stores and hubs share. */
public final class Limits {
    /** How long after a count another one without {@code corrects} can be its correction. */
    public static final long CORRECTION_WINDOW_MS = 3_600_000;

    public static final int MAX_GIFT_CARD_COUNT = 10;
    public static final int MAX_LINE_COUNT = 1_000;

    /** The largest quantity, points value or amount in one field. Sums of such values are far from 2^63. */
    public static final long MAX_QUANTITY = 1_000_000_000_000L;

    /** The largest stock or points value in an import row or an adjustment. */
    public static final long MAX_BALANCE = 1_000_000_000_000_000L;

    public static final int MAX_TILL_LENGTH = 64;
    public static final int MAX_TEXT_LENGTH = 256;
    public static final int MAX_STORE_COUNT = 65_535;

    private Limits() {}
}
