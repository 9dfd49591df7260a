package com.valmere.escrow.client;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of the operations of an account or a gift card, oldest first.
 *
 * @param imported the opening balance of an import, which is no operation
 * @param next the {@code after} of the following page, or null on the last
 * @param laggingStores the stores that may have operations in the balance that the statement still lacks
 * @param retainedSince the time before which operations may have been pruned, or null if none was
 */
public record Statement(
        long balance,
        long debt,
        long imported,
        List<Entry> operations,
        @Nullable String next,
        List<Integer> laggingStores,
        @Nullable Instant retainedSince) {
    /**
     * @param change what the operation added to the balance
     * @param amounts the parts of {@code change}, without signs, by names such as {@code points_earned}
     */
    public record Entry(
            int store,
            String till,
            long sequence,
            String type,
            long position,
            Instant recordedAt,
            @Nullable String reference,
            @Nullable String businessDate,
            long change,
            Map<String, Long> amounts) {}
}
