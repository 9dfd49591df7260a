package com.valmere.escrow.protocol;

/** One line of a basket. {@code unitPrice} is in minor units, or {@link #NO_PRICE}. */
public record Line(long itemKey, long quantity, long unitPrice) {
    public static final long NO_PRICE = -1;
}
