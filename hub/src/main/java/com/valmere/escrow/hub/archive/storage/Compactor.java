package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.block.BlockMerger;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.protocol.wire.BlockHeader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes the files of a store in two steps. A tail becomes a <em>run</em>: a file whose block is not full. Once the runs
 * at the end of the history fill a block, they are merged into one. Blocking and thread-safe.
 */
record Compactor(ArchiveStorage storage) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);

    /** A shorter run compresses badly and is cheap to encode again, so the next tail extends it. */
    static final int MIN_RUN_OPERATION_COUNT = 2_048;

    /**
     * Bounds the search for runs. The limit is reached only by invalid blocks, which are stored without being merged.
     */
    private static final int MAX_RUN_COUNT = 32;

    /**
     * Returns the files that hold {@code tail}. The first may replace {@code lastFile}. A file ends at {@code checkpointPosition},
     * because only whole files are pruned.
     */
    List<Block> encodeTail(@Nullable Extent lastFile, List<Block> tail, long checkpointPosition) {
        long filedPosition = lastFile == null ? 0 : lastFile.lastPosition();
        int prunableCount = (int) tail.stream()
                .filter(block -> block.getLastPosition() <= checkpointPosition)
                .count();
        if (prunableCount == 0 || prunableCount == tail.size()) {
            return encodeBlocks(
                    prunableCount == 0 && checkpointPosition >= filedPosition ? null : lastFile, filedPosition, tail);
        }
        List<Block> files = new ArrayList<>(encodeBlocks(lastFile, filedPosition, tail.subList(0, prunableCount)));
        files.addAll(encodeBlocks(null, files.getLast().getLastPosition(), tail.subList(prunableCount, tail.size())));
        return files;
    }

    /** @param lastFile the file that ends at {@code afterPosition}, if the first result may replace it */
    private List<Block> encodeBlocks(@Nullable Extent lastFile, long afterPosition, List<Block> tail) {
        long lastPosition = tail.getLast().getLastPosition();
        if (lastFile != null) {
            try {
                BlockHeader header = storage.readHeader(lastFile);
                if (!header.getIsFull() && header.getOperationCount() < MIN_RUN_OPERATION_COUNT) {
                    List<Block> blocks = new ArrayList<>(tail);
                    blocks.addFirst(storage.readBlock(lastFile));
                    return BlockMerger.merge(blocks, lastFile.afterPosition(), lastPosition);
                }
            } catch (IOException e) {
                LOGGER.warn("Compacting without the last file: {}", e.getMessage());
            }
        }
        try {
            return BlockMerger.merge(tail, afterPosition, lastPosition);
        } catch (MalformedBlockException e) {
            // Ingest checks checksums only. One store's invalid block must not keep the shared journal from shrinking.
            LOGGER.error("Storing blocks without compaction: {}", e.getMessage());
            return tail;
        }
    }

    /**
     * Returns a full block that replaces whole runs at the end of {@code files}, if a merge is due. No run is split, so a
     * reader of a replaced run finds all of it in one file.
     *
     * @param isFinal whether a full block follows, so that no further run can join these
     */
    Optional<Block> mergeRuns(List<Extent> files, boolean isFinal) throws IOException {
        List<Block> blocks = new ArrayList<>();
        List<Extent> runs = selectRuns(files, isFinal);
        for (Extent run : runs) {
            blocks.add(storage.readBlock(run));
        }
        while (!runs.isEmpty()) {
            Block merged = BlockMerger.merge(
                            blocks.subList(0, runs.size()),
                            runs.getFirst().afterPosition(),
                            runs.getLast().lastPosition())
                    .getFirst();
            if (merged.getLastPosition() == runs.getLast().lastPosition()) {
                return Optional.of(merged.markFull());
            }
            // The block reached a limit that headers do not show, such as that of its lines.
            runs = runs.stream()
                    .filter(run -> run.lastPosition() <= merged.getLastPosition())
                    .toList();
        }
        return Optional.empty();
    }

    private List<Extent> selectRuns(List<Extent> files, boolean isFinal) throws IOException {
        List<BlockHeader> headers = new ArrayList<>();
        for (Extent file : files.reversed()) {
            BlockHeader header = storage.readHeader(file);
            if (header.getIsFull() || headers.size() == MAX_RUN_COUNT) {
                break;
            }
            headers.addFirst(header);
        }
        List<Extent> runs = files.subList(files.size() - headers.size(), files.size());
        long operationCount = 0;
        for (int index = 0; index < runs.size(); index++) {
            operationCount += headers.get(index).getOperationCount();
            if (operationCount > BlockEncoder.MAX_OPERATION_COUNT) {
                return runs.subList(0, index);
            }
        }
        return isFinal && runs.size() > 1 ? runs : List.of();
    }
}
