package com.valmere.escrow.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What some stores have of some items, according to the hubs.
 *
 * @param stores in ascending order
 * @param replicaAgeMs how far the hub may have been behind the ledger: 0 unless the read was stale, and null if unknown
 */
public record Availability(
        List<Store> stores,
        List<Integer> unknownStores,
        List<String> unknownSkus,
        @Nullable Long replicaAgeMs) {
    /**
     * @param silenceMs the time since the store's last merged report, or null if unknown. For a partitioned store it
     *     is a lower bound, and the figures lack its operations since then.
     * @param items in the order of the request
     */
    public record Store(int store, Mode mode, @Nullable Long silenceMs, List<ItemStock> items) {}

    /**
     * @param stock the store's record, which may be negative; null if it does not carry the item
     * @param available the part of {@code stock} that the chain's balance covers, or 0 if the item is blocked
     */
    public record ItemStock(String sku, @Nullable Long stock, long available, boolean blocked) {}
}
