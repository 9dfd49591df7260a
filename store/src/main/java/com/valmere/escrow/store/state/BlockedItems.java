package com.valmere.escrow.store.state;

import com.valmere.escrow.protocol.wire.BlockVersion;
import com.valmere.escrow.protocol.wire.ItemBlock;
import com.valmere.escrow.store.wire.SessionSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One shard's blocked items. By a block's version, a restored shard tells whether it has lost the block or has lifted it. */
final class BlockedItems {
    private final LongOpenHashSet keys;

    /** Lacks the blocks that were applied below format version 4. */
    private final Long2ObjectOpenHashMap<BlockVersion> versionByKey;

    BlockedItems(SessionSnapshot snapshot) {
        keys = new LongOpenHashSet(snapshot.getBlockedKeysList());
        versionByKey = new Long2ObjectOpenHashMap<>();
        snapshot.getVersionedBlocksList().forEach(block -> versionByKey.put(block.getKey(), block.getVersion()));
    }

    BlockedItems(BlockedItems original) {
        keys = original.keys.clone();
        versionByKey = original.versionByKey.clone();
    }

    boolean containsKey(long key) {
        return keys.contains(key);
    }

    LongStream streamKeys() {
        return keys.longStream();
    }

    /** Returns the blocks in key order. */
    List<ItemBlock> listBlocks() {
        return streamKeys().sorted().mapToObj(this::createBlock).toList();
    }

    private ItemBlock createBlock(long key) {
        ItemBlock.Builder block = ItemBlock.newBuilder().setKey(key);
        if (versionByKey.containsKey(key)) {
            block.setVersion(versionByKey.get(key));
        }
        return block.build();
    }

    /** @param version null below format version 4 */
    void addKeys(List<Long> addedKeys, @Nullable BlockVersion version) {
        keys.addAll(addedKeys);
        if (version != null) {
            addedKeys.forEach(key -> versionByKey.put(key.longValue(), version));
        }
    }

    void removeKeys(List<Long> removedKeys) {
        keys.removeAll(removedKeys);
        removedKeys.forEach(key -> versionByKey.remove(key.longValue()));
    }

    void clearKeys() {
        keys.clear();
        versionByKey.clear();
    }

    SessionSnapshot.Builder saveTo(SessionSnapshot.Builder snapshot) {
        return snapshot.addAllBlockedKeys(keys)
                .addAllVersionedBlocks(
                        listBlocks().stream().filter(ItemBlock::hasVersion).toList());
    }
}
