package com.valmere.escrow.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A store's sums for one business date, with one page of its tills. A name that is absent from a map has the value 0.
 *
 * @param total the sums of all tills, also those on other pages
 * @param next the {@code after} of the following page, or null on the last
 * @param completeThrough the position in the store's log up to which the sums are complete
 * @param retainedSince the time before which operations may be missing, or null if none is
 * @param isLagging from a hub: whether the ledger has merged more than {@code completeThrough}. Null from a store.
 */
public record DayTotals(
        int store,
        String businessDate,
        Total total,
        List<Till> tills,
        @Nullable String next,
        long completeThrough,
        @Nullable Instant retainedSince,
        @Nullable Boolean isLagging) {
    public record Total(Map<String, Long> operationCounts, Map<String, Long> amounts) {}

    public record Till(String till, Map<String, Long> operationCounts, Map<String, Long> amounts) {}
}
