package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.runtime.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Fills the archive of a stopped node, and merges small blocks as it goes. Blocking. */
public final class ArchiveWriter {
    private static final int MAX_PENDING_SIZE_BYTES_PER_STORE = 512 << 10;

    private static final class PendingBlocks {
        final List<Block> blocks = new ArrayList<>();
        int sizeBytes;
    }

    private final BlockFiles files;
    private final Map<Integer, PendingBlocks> pendingByStore = new TreeMap<>();

    /** Fails if {@code nodeDisk} has history already. */
    public ArchiveWriter(Disk nodeDisk) throws IOException {
        Disk directory = nodeDisk.openDirectory("archive");
        files = new BlockFiles(directory.openDirectory("blocks"));
        if (!files.recoverIndex().isEmpty()
                || !directory.openDirectory("journal").listFiles().isEmpty()) {
            throw new IOException("the node's archive is not empty");
        }
    }

    /** {@code block} must start where the previous one of its store ended. */
    public void addBlock(Block block) throws IOException {
        PendingBlocks pending = pendingByStore.computeIfAbsent(block.getStore(), _ -> new PendingBlocks());
        if (block.getHeader().getIsFull() || block.getHeader().getIsPruned()) {
            writeBlocks(pending);
            files.writeBlock(block);
            return;
        }
        pending.blocks.add(block);
        pending.sizeBytes += block.getBytes().size();
        if (pending.sizeBytes >= MAX_PENDING_SIZE_BYTES_PER_STORE) {
            writeBlocks(pending);
        }
    }

    /** Returns once every added block is durable. */
    public void flushBlocks() throws IOException {
        for (PendingBlocks pending : pendingByStore.values()) {
            writeBlocks(pending);
        }
    }

    private void writeBlocks(PendingBlocks pending) throws IOException {
        for (Block block : mergeBlocks(pending.blocks)) {
            files.writeBlock(block);
        }
        pending.blocks.clear();
        pending.sizeBytes = 0;
    }

    private static List<Block> mergeBlocks(List<Block> blocks) {
        try {
            return blocks.isEmpty()
                    ? blocks
                    : BlockMerger.merge(
                            blocks,
                            blocks.getFirst().getAfterPosition(),
                            blocks.getLast().getLastPosition());
        } catch (MalformedBlockException _) {
            // Like the compactor, keeps an invalid block whose checksums are correct.
            return blocks;
        }
    }
}
