package com.valmere.escrow.store.statistics;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * A Misra-Gries summary of a stream of item keys. It is exact up to {@link #CAPACITY} distinct keys. Beyond that, each
 * count is too low by at most the stream's length divided by the capacity. Adding takes amortized constant time.
 */
final class FrequentItems {
    static final int CAPACITY = 192;

    private final Long2LongOpenHashMap countByKey = new Long2LongOpenHashMap();

    void addKey(long key) {
        if (countByKey.size() < CAPACITY || countByKey.containsKey(key)) {
            countByKey.addTo(key, 1);
        } else {
            countByKey.values().removeIf((long count) -> count == 1);
            countByKey.long2LongEntrySet().forEach(entry -> entry.setValue(entry.getLongValue() - 1));
        }
    }

    void addCountsTo(Long2LongOpenHashMap totals) {
        countByKey.long2LongEntrySet().fastForEach(entry -> totals.addTo(entry.getLongKey(), entry.getLongValue()));
    }
}
