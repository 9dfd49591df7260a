package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.Keys;
import com.valmere.escrow.protocol.Operation;
import com.valmere.escrow.protocol.wire.LocalBlocks;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/** The items that the store has blocked by itself. They are apart from {@link BlockedItems}, so neither kind lifts the other. */
public final class LocalItemBlocks {
    private final LongSet keys = new LongOpenHashSet();
    private final long[] hashByShard;

    LocalItemBlocks(List<Long> keys, int shardCount) {
        this.hashByShard = new long[shardCount];
        keys.forEach(key -> setBlocked(key, true));
    }

    public boolean containsKey(long itemKey) {
        return !keys.isEmpty() && keys.contains(itemKey);
    }

    /** Returns the keys in ascending order. */
    public List<Long> listKeys() {
        return keys.longStream().sorted().boxed().toList();
    }

    /** Returns a value that identifies the blocked items of {@code shard}, and is 0 without any. */
    public long getHash(int shard) {
        return hashByShard[shard - 1];
    }

    public LocalBlocks encodeBlocks(int shard) {
        LocalBlocks.Builder blocks = LocalBlocks.newBuilder().setHash(getHash(shard));
        int previousIndex = 0;
        for (long key : listKeys()) {
            if (Keys.getShard(key, hashByShard.length) == shard) {
                int index = Keys.getItemIndex(key, hashByShard.length);
                blocks.addIndexDeltas(index - previousIndex);
                previousIndex = index;
            }
        }
        return blocks.build();
    }

    void applyOperation(Operation.ItemBlock block) {
        block.lines().forEach(line -> setBlocked(line.itemKey(), block.isBlocked()));
    }

    private void setBlocked(long key, boolean isBlocked) {
        if (isBlocked ? keys.add(key) : keys.remove(key)) {
            // The hash function maps only 0 to 0, which is a valid key.
            hashByShard[Keys.getShard(key, hashByShard.length) - 1] ^= HashCommon.murmurHash3(key + 1);
        }
    }
}
