package com.valmere.escrow.hub.ledger.session;

import com.valmere.escrow.protocol.wire.LocalBlocks;
import java.util.BitSet;

/**
 * The items of this shard that a store has reported as blocked by itself. Only availability reads them, on its own thread, so
 * {@code itemIndexes} is never modified.
 */
public record LocalBlockSet(long hash, BitSet itemIndexes) {
    static final LocalBlockSet EMPTY = new LocalBlockSet(0, new BitSet());

    /** Ignores the indexes from {@code itemCount} on, so a faulty store can make the shard keep only one bit for each item. */
    public static LocalBlockSet decodeBlocks(LocalBlocks blocks, int itemCount) {
        BitSet itemIndexes = new BitSet();
        long index = 0;
        for (int delta : blocks.getIndexDeltasList()) {
            index += Integer.toUnsignedLong(delta);
            if (index < itemCount) {
                itemIndexes.set((int) index);
            }
        }
        return new LocalBlockSet(blocks.getHash(), itemIndexes);
    }
}
