package com.valmere.escrow.protocol;

import com.valmere.escrow.protocol.wire.RefusedItem;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ranks items by their refusals. */
public final class RefusedItems {
    /** The most items in one store's statistics. */
    public static final int MAX_COUNT_PER_STORE = 100;

    private RefusedItems() {}

    /** Sums the {@code items} of each sku, and returns the {@code limit} most refused. */
    public static List<RefusedItem> rankItems(Stream<RefusedItem> items, int limit) {
        return items
                .collect(Collectors.toMap(RefusedItem::getSku, item -> item, RefusedItems::sumItems))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(RefusedItem::getRefusedCount)
                        .reversed()
                        .thenComparing(RefusedItem::getSku))
                .limit(limit)
                .toList();
    }

    private static RefusedItem sumItems(RefusedItem first, RefusedItem second) {
        return first.toBuilder()
                .setRefusedCount(first.getRefusedCount() + second.getRefusedCount())
                .setStoreCount(first.getStoreCount() + second.getStoreCount())
                .build();
    }
}
