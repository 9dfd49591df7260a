package com.valmere.escrow.client;

import org.jspecify.annotations.Nullable;

/**
 * An item, as one store sees it. Quantities are units, or grams of a weighed item.
 *
 * @param slice what the store may sell now without a borrow
 * @param sliceIfCut what it could sell if it were cut off now
 * @param stock the store's record, which may be negative; null if it does not carry the item
 * @param blocked whether the store refuses to sell it, whatever its slice; always false from a store before release 0.4.0
 * @param ordered the units in open orders, which are in the store, and which {@code stock} excludes
 */
public record Item(
        String sku, long slice, long sliceIfCut, @Nullable Long stock, Mode mode, boolean blocked, long ordered) {
    public Item(String sku, long slice, long sliceIfCut, @Nullable Long stock, Mode mode) {
        this(sku, slice, sliceIfCut, stock, mode, false, 0);
    }
}
