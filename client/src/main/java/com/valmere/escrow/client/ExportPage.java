package com.valmere.escrow.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a consistent export.
 *
 * @param next the {@code after} of the next page, or null on the last
 * @param cursor on the last page, the {@code after} of the feed that follows the export
 */
public record ExportPage(
        List<Row> balances, @Nullable String next, @Nullable String cursor) {
    /** Exactly one of {@code sku}, {@code account} and {@code giftCardKey} is not null. A negative {@code balance} is a debt. */
    public record Row(
            @Nullable String sku,
            @Nullable String account,
            @Nullable String giftCardKey,
            long balance,
            long imported,
            @JsonProperty("is_parked") boolean isParked) {}
}
