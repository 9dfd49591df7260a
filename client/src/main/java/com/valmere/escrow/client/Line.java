package com.valmere.escrow.client;

import org.jspecify.annotations.Nullable;

/**
 * One line of a basket.
 *
 * @param quantity units, or grams of a weighed item
 * @param unitPrice in minor units
 */
public record Line(String sku, long quantity, @Nullable Long unitPrice) {
    public Line(String sku, long quantity) {
        this(sku, quantity, null);
    }
}
