package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.hub.backup.BackupRepository.ObjectReader;
import com.valmere.escrow.hub.backup.BackupRepository.Results;
import com.valmere.escrow.hub.wire.DeferredRanges;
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

    /** A merge decodes every operation, and so takes far longer than the read of its blocks. */
    private static final int MERGE_BATCH_SIZE = 64;

    /** Runs merges, perhaps concurrently. */
    public interface MergeRunner {
        /** Returns the results of {@code merge} in the order of {@code groups}. */
        Results<List<Block>> mergeAll(List<List<Block>> groups, ObjectReader<List<Block>, List<Block>> merge);
    }

    private static final class PendingBlocks {
        final List<Block> blocks = new ArrayList<>();
        int sizeBytes;
    }

    private final BlockFiles files;
    private final DeferredFiles deferredFiles;
    private final Map<Integer, DeferredRanges.Builder> deferredByStore = new TreeMap<>();
    private final Map<Integer, PendingBlocks> pendingByStore = new TreeMap<>();
    private final List<List<Block>> dueGroups = new ArrayList<>();
    private final MergeRunner mergeRunner;

    /** Fails if {@code nodeDisk} has history already. */
    public ArchiveWriter(Disk nodeDisk, MergeRunner mergeRunner) throws IOException {
        this.mergeRunner = mergeRunner;
        Disk directory = nodeDisk.openDirectory("archive");
        files = new BlockFiles(directory.openDirectory("blocks"));
        deferredFiles = new DeferredFiles(directory, files);
        if (!files.recoverIndex().isEmpty()
                || !directory.openDirectory("journal").listFiles().isEmpty()) {
            throw new IOException("the node's archive is not empty");
        }
    }

    /** {@code block} must start where the previous one of its store ended. */
    public void addBlock(Block block) throws IOException {
        PendingBlocks pending = pendingByStore.computeIfAbsent(block.getStore(), _ -> new PendingBlocks());
        if (block.getHeader().getIsFull() || block.getHeader().getIsPruned()) {
            queueMerge(pending);
            files.writeBlock(block);
            return;
        }
        pending.blocks.add(block);
        pending.sizeBytes += block.getBytes().size();
        if (pending.sizeBytes >= MAX_PENDING_SIZE_BYTES_PER_STORE) {
            queueMerge(pending);
        }
    }

    /** Like {@link #addBlock}, for one of the {@link DeferredFiles}. A store's last block must not be deferred. */
    public void deferBlock(int store, long afterPosition, long lastPosition) throws IOException {
        queueMerge(pendingByStore.computeIfAbsent(store, _ -> new PendingBlocks()));
        deferredByStore
                .computeIfAbsent(store, _ -> DeferredRanges.newBuilder())
                .addRangesBuilder()
                .setAfterPosition(afterPosition)
                .setLastPosition(lastPosition);
    }

    /** Returns once every added block is durable. */
    public void flushBlocks() throws IOException {
        for (PendingBlocks pending : pendingByStore.values()) {
            queueMerge(pending);
        }
        writeDueGroups();
        for (Map.Entry<Integer, DeferredRanges.Builder> deferred : deferredByStore.entrySet()) {
            deferredFiles.writeManifest(deferred.getKey(), deferred.getValue().build());
        }
    }

    private void queueMerge(PendingBlocks pending) throws IOException {
        if (!pending.blocks.isEmpty()) {
            dueGroups.add(List.copyOf(pending.blocks));
            pending.blocks.clear();
            pending.sizeBytes = 0;
        }
        if (dueGroups.size() >= MERGE_BATCH_SIZE) {
            writeDueGroups();
        }
    }

    private void writeDueGroups() throws IOException {
        Results<List<Block>> results = mergeRunner.mergeAll(List.copyOf(dueGroups), ArchiveWriter::mergeBlocks);
        for (int i = 0; i < dueGroups.size(); i++) {
            for (Block block : results.takeNext()) {
                files.writeBlock(block);
            }
        }
        dueGroups.clear();
    }

    private static List<Block> mergeBlocks(List<Block> blocks) {
        try {
            return BlockMerger.merge(
                    blocks,
                    blocks.getFirst().getAfterPosition(),
                    blocks.getLast().getLastPosition());
        } catch (MalformedBlockException _) {
            // Like the compactor, keeps an invalid block whose checksums are correct.
            return blocks;
        }
    }
}
