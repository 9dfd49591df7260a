package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import org.jspecify.annotations.Nullable;

/**
 * The positions {@code (afterPosition, lastPosition]} of a store's history, which one block holds.
 *
 * @param tailBlock the block if it is in memory; otherwise it is the file that starts at {@code blockAfterPosition}
 * @param blockAfterPosition the value of {@code afterPosition} before any {@link #clipToRange}
 */
public record Extent(
        int store,
        long afterPosition,
        long lastPosition,
        @Nullable Block tailBlock,
        long blockAfterPosition) {
    public Extent(int store, long afterPosition, long lastPosition, @Nullable Block tailBlock) {
        this(store, afterPosition, lastPosition, tailBlock, afterPosition);
    }

    /** Returns the part within {@code (minAfterPosition, maxLastPosition]}, which must overlap this extent. */
    public Extent clipToRange(long minAfterPosition, long maxLastPosition) {
        return new Extent(
                store,
                Math.max(afterPosition, minAfterPosition),
                Math.min(lastPosition, maxLastPosition),
                tailBlock,
                blockAfterPosition);
    }
}
