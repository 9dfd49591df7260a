package com.valmere.escrow.bench.availability;

import java.util.Locale;

/** The shapes of the requests. */
public enum ReadWorkload {
    /** 50 items that one store carries. */
    BASKET(50, 1, 1, false),
    BASKET_STALE(50, 1, 1, true),
    /** The 50 items with the most stock, which sell fastest, always at store 1. */
    HOT_STALE(50, 1, 1, true),
    /** One of those items at 1,800 stores, or all if there are fewer. */
    ITEM_STALE(1, 1_800, 100, true),
    /** The largest request. */
    MATRIX_STALE(100, 100, 1_000, true);

    final int skuCount;
    final int maxStoreCount;
    final int rateDivisor;
    final boolean allowsStale;

    ReadWorkload(int skuCount, int maxStoreCount, int rateDivisor, boolean allowsStale) {
        this.skuCount = skuCount;
        this.maxStoreCount = maxStoreCount;
        this.rateDivisor = rateDivisor;
        this.allowsStale = allowsStale;
    }

    public String getPrefix() {
        return name().toLowerCase(Locale.ROOT) + "_";
    }
}
