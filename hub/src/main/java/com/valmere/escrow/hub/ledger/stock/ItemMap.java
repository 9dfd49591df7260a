package com.valmere.escrow.hub.ledger.stock;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** A map from an item's index, in an array. A lookup costs one cache miss, and one in a tree of 50,000 items about ten. */
final class ItemMap<V> {
    private final List<@Nullable V> values = new ArrayList<>();

    @Nullable
    V find(int itemIndex) {
        return itemIndex < values.size() ? values.get(itemIndex) : null;
    }

    void put(int itemIndex, V value) {
        while (values.size() <= itemIndex) {
            values.add(null);
        }
        values.set(itemIndex, value);
    }

    /** Passes each value and its item's index, in the order of the indexes. */
    void forEach(ObjIntConsumer<V> consumer) {
        for (int itemIndex = 0; itemIndex < values.size(); itemIndex++) {
            V value = values.get(itemIndex);
            if (value != null) {
                consumer.accept(value, itemIndex);
            }
        }
    }
}
