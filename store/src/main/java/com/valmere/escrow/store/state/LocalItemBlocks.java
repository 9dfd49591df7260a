package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Line;
import com.valmere.escrow.protocol.Operation;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** The items that the store has blocked by itself. They are apart from {@link BlockedItems}, so neither kind lifts the other. */
public final class LocalItemBlocks {
    private final LongSet keys;

    LocalItemBlocks(List<Long> keys) {
        this.keys = new LongOpenHashSet(keys);
    }

    public boolean containsKey(long itemKey) {
        return !keys.isEmpty() && keys.contains(itemKey);
    }

    /** Returns the keys in ascending order. */
    public List<Long> listKeys() {
        return keys.longStream().sorted().boxed().toList();
    }

    void applyOperation(Operation.ItemBlock block) {
        block.lines().stream().mapToLong(Line::itemKey).forEach(block.isBlocked() ? keys::add : keys::remove);
    }
}
