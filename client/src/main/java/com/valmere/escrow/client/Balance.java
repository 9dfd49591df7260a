package com.valmere.escrow.client;

import org.jspecify.annotations.Nullable;

/**
 * An account's points or a gift card's funds, as one store sees them.
 *
 * @param balance the chain-wide balance; null while the store is partitioned
 * @param slice what the store could spend if it were cut off now
 * @param blocked whether sales may no longer spend it, as far as the store knows
 */
public record Balance(@Nullable Long balance, long slice, Mode mode, boolean blocked) {
    public Balance(@Nullable Long balance, long slice, Mode mode) {
        this(balance, slice, mode, false);
    }
}
