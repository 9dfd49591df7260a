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

    /** Returns the rest of a file, or the merged tail, within {@code (afterPosition, maxLastPosition]}, or null if the archive ends before. */
    public @Nullable PendingBlock findBlock(int store, long afterPosition, long maxLastPosition) {
        List<Extent> extents = storage.getExtents(store, afterPosition, maxLastPosition);
        if (extents.isEmpty()) {
            return null;
        }
        List<Extent> sources = extents.getFirst().tailBlock() == null ? List.of(extents.getFirst()) : extents;
        return () -> {
            try {
                return mergeExtents(sources, afterPosition, maxLastPosition);
            } catch (MalformedBlockException _) {
                // Ingest checks checksums only. An invalid block cannot be merged, but can be passed on whole.
                return mergeExtents(sources.subList(0, 1), afterPosition, maxLastPosition);
            }
        };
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
