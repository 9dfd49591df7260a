package com.valmere.escrow.protocol;

/**
 * A delivered line whose sku a cut-off store does not know. It moves no stock. When the store learns the item, it records
 * the line as a delivery of its own, under {@link #TILL}.
 */
public record PendingLine(String sku, long quantity, long unitPrice) {
    /** No request may use this till. */
    public static final String TILL = "escrow:pending-delivery";
}
