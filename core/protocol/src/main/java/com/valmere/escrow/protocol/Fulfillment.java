package com.valmere.escrow.protocol;

import org.jspecify.annotations.Nullable;

/**
 * How a sale relates to the goods in its store. docs/orders.md has the rules.
 *
 * @param isLocalOnly each line must fit the store's stock record
 * @param isOrder the goods stay in the store until the sale is replaced or voided. Implies {@code isLocalOnly}.
 * @param replaces the open order that the same command voids
 */
public record Fulfillment(
        boolean isLocalOnly, boolean isOrder, @Nullable Identity replaces) {
    public static final Fulfillment DEFAULT = new Fulfillment(false, false, null);
    public static final Fulfillment ORDER = new Fulfillment(true, true, null);

    public boolean isDefault() {
        return !isLocalOnly && !isOrder && replaces == null;
    }

    /** Adds nothing for {@link #DEFAULT}, so an ordinary sale keeps its stored hashes. */
    public Fingerprint addTo(Fingerprint hash) {
        if (replaces != null) {
            hash.addText("replaces").addLong(replaces.computeHash());
        }
        return isLocalOnly ? hash.addText(isOrder ? "order" : "local_only") : hash;
    }
}
