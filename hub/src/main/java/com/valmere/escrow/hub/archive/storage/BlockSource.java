package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts the archive into blocks that start at a given position, for a peer or for the backup. Confined to the event loop. */
public record BlockSource(ArchiveStorage storage) {
    /** Reads or encodes one block. Blocking and thread-safe. */
    public interface PendingBlock {
        Block readBlock() throws IOException;
    }

    /** Returns the rest of a stored block, or the merged small blocks of the tail, within {@code (afterPosition, maxLastPosition]}.
     * Returns null if the archive ends before.
     */
    public @Nullable PendingBlock findBlock(int store, long afterPosition, long maxLastPosition) {
        List<Extent> extents = storage.getExtents(store, afterPosition, maxLastPosition);
        if (extents.isEmpty()) {
            return null;
        }
        int smallCount =
                (int) extents.stream().takeWhile(BlockSource::isSmallTailBlock).count();
        List<Extent> sources = List.copyOf(extents.subList(0, Math.max(1, smallCount)));
        return () -> {
            try {
                return mergeExtents(sources, afterPosition, maxLastPosition);
            } catch (MalformedBlockException _) {
                // Ingest checks checksums only. An invalid block cannot be merged, but can be passed on whole.
                return mergeExtents(sources.subList(0, 1), afterPosition, maxLastPosition);
            }
        };
    }

    /** The last block of a backlog is large but not full. Merging would encode it again for each peer, and save no bytes. */
    private static boolean isSmallTailBlock(Extent extent) {
        Block block = extent.tailBlock();
        return block != null && block.getHeader().getOperationCount() < Compactor.MIN_RUN_OPERATION_COUNT;
    }

    private Block mergeExtents(List<Extent> extents, long afterPosition, long maxLastPosition) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (Extent extent : extents) {
            blocks.add(storage.readBlock(extent));
        }
        return BlockMerger.merge(
                        blocks,
                        afterPosition,
                        Math.min(maxLastPosition, extents.getLast().lastPosition()))
                .getFirst();
    }
}
