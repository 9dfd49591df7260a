package com.valmere.escrow.bench.baskets;

import com.valmere.escrow.protocol.Line;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the units of a cut's overrun that get no backorder, from the receipts alone: those that a store has sold with goods in hand
 * beyond its record, up to its found limit. A run has one cut and no count. Confined to one thread.
 */
final class UnitsInHand {
    private static final class StoreItem {
        long record;
        long found;
        long soldInCut;
        long soldInHandInCut;
        /** The record before the store's first sale in the cut, and after its last. */
        long recordBeforeCut;

        long recordAfterCut;
    }

    private final long foundLimit;
    private final Map<Integer, Map<Integer, StoreItem>> itemsByProduct = new HashMap<>();
    private boolean hasRecords;

    UnitsInHand(long foundLimit) {
        this.foundLimit = foundLimit;
    }

    /** Without this call the stock is unlocated, and any sale can be of those units. */
    void setRecords(int store, List<Line> records) {
        hasRecords = true;
        records.forEach(line -> getItem(store, (int) line.itemKey()).record = line.quantity());
    }

    void addSale(int store, Line line, boolean isInCut, boolean isInHand) {
        StoreItem item = getItem(store, (int) line.itemKey());
        if (isInCut) {
            item.recordBeforeCut = item.soldInCut == 0 ? item.record : item.recordBeforeCut;
            item.recordAfterCut = item.record - line.quantity();
            item.soldInCut += line.quantity();
            item.soldInHandInCut += isInHand ? line.quantity() : 0;
        }
        item.record -= line.quantity();
    }

    /** Call after {@link #addSale} of the sale that has found {@code quantity} units. */
    void addFind(int store, int product, long quantity, boolean isInCut) {
        StoreItem item = getItem(store, product);
        item.found += quantity;
        item.record += quantity;
        item.recordAfterCut += isInCut ? quantity : 0;
    }

    /** Returns the most units of the product's overrun that can lack a backorder. */
    long sumMaxUnits(int product) {
        return listItems(product).stream()
                .mapToLong(item -> Math.min(item.soldInHandInCut, foundLimit))
                .sum();
    }

    /** Returns the fewest such units, unless the overrun is smaller. Any one of the stores that sold in the cut can be charged with all of it. */
    long getMinUnits(int product) {
        return listItems(product).stream()
                .filter(item -> hasRecords && item.soldInCut > 0)
                .mapToLong(this::getCertainUnits)
                .min()
                .orElse(0);
    }

    private long getCertainUnits(StoreItem item) {
        long beyondRecord = Math.min(0, item.recordBeforeCut) - item.recordAfterCut;
        long soldWithoutFlag = item.soldInCut - item.soldInHandInCut;
        return Math.max(0, Math.min(beyondRecord - soldWithoutFlag, foundLimit - item.found));
    }

    private Collection<StoreItem> listItems(int product) {
        return itemsByProduct.getOrDefault(product, Map.of()).values();
    }

    private StoreItem getItem(int store, int product) {
        return itemsByProduct
                .computeIfAbsent(product, _ -> new HashMap<>())
                .computeIfAbsent(store, _ -> new StoreItem());
    }
}
