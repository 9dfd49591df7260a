package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.cache.CachedRange;
import com.valmere.escrow.store.cache.FileCache;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the event log into history blocks. During a cut it prepares them as files, so that the heal costs the tills no
 * CPU. The files outlast a restart, and a block whose file is damaged is encoded again. Confined to the event loop; all file access and encoding run in
 * the background.
 */
public final class HistoryBlocks {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryBlocks.class);
    private static final int READ_STEP_POSITIONS = 1_024;

    /** A little more than a full block holds. */
    private static final int MIN_PREPARED_POSITION_COUNT = 36_000;

    /** Two minutes at the peak rate. The heal encodes fewer positions than this, in a tenth of the time of a full block. */
    private static final int MIN_TAIL_POSITION_COUNT = 4_096;

    private final NodeContext context;
    private final HistorySource source;
    private final FileCache cache;

    private final NavigableMap<Long, CachedRange> preparedByAfterPosition = new TreeMap<>();

    /** The end of the full blocks. The blocks after it are short, and the next full one replaces them. */
    private long preparedPosition;

    private long discardedPosition;
    private boolean isPreparing;
    private boolean isValidationDue;

    public HistoryBlocks(NodeContext context, HistorySource source) {
        this.context = context;
        this.source = source;
        this.cache = new FileCache(context, "history-cache");
    }

    /** Returns a block of the operations that follow {@code afterPosition}, which ends at or before {@code maxPosition}. */
    CompletableFuture<Block> getBlock(long afterPosition, long maxPosition) {
        // A block that ends where a prepared one starts lets the hub's next fetch find that one.
        Long nextAfterPosition = preparedByAfterPosition.higherKey(afterPosition);
        long sourcePosition = Math.min(source.getLastPosition(), maxPosition);
        long lastPosition = nextAfterPosition == null ? sourcePosition : Math.min(sourcePosition, nextAfterPosition);
        long readPosition = source.skipGap(afterPosition);
        CachedRange prepared = preparedByAfterPosition.get(afterPosition);
        return context.loop().runInBackground(() -> {
            Block block = prepared != null && prepared.endPosition() <= maxPosition ? readBlock(prepared) : null;
            return block != null ? block : encodeBlock(afterPosition, readPosition, lastPosition);
        });
    }

    /**
     * Prepares one more block of what follows {@code startPosition}, if the log has enough for one and no gap. Completes with
     * whether it did.
     */
    public CompletableFuture<Boolean> prepareBlock(long startPosition) {
        long afterPosition = Math.max(startPosition, preparedPosition);
        long lastPosition = source.getLastPosition();
        if (isPreparing || isValidationDue) {
            return CompletableFuture.completedFuture(false);
        }
        boolean isFull = lastPosition - afterPosition >= MIN_PREPARED_POSITION_COUNT;
        // A short cut's history stays one block, which compresses better than several.
        if (!isFull && preparedByAfterPosition.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        long blockPosition = isFull
                ? afterPosition
                : Math.max(
                        afterPosition,
                        preparedByAfterPosition.lastEntry().getValue().endPosition());
        if (lastPosition - blockPosition < MIN_TAIL_POSITION_COUNT) {
            return CompletableFuture.completedFuture(false);
        }
        return addBlocks(
                () -> List.of(writeBlock(encodeBlock(blockPosition, blockPosition, lastPosition))),
                isFull,
                lastPosition);
    }

    /** Deletes the prepared blocks that start before {@code position}. */
    public void discardBlocks(long position) {
        discardedPosition = position;
        deleteBlocks(preparedByAfterPosition.headMap(position).values());
    }

    /** @param discarded a view of {@link #preparedByAfterPosition} */
    private void deleteBlocks(Collection<CachedRange> discarded) {
        cache.deleteFiles(discarded.stream().map(HistoryBlocks::getFileName).toList());
        discarded.clear();
    }

    /** Uses no file until it is validated, because the log was loaded or replaced, and may hold other operations at its positions. */
    public void invalidateBlocks() {
        preparedByAfterPosition.clear();
        discardedPosition = 0;
        preparedPosition = 0;
        isValidationDue = true;
    }

    /** After {@link #invalidateBlocks}, adopts the files that match the log and deletes the others. */
    public void validateBlocksIfDue() {
        if (isValidationDue && !isPreparing) {
            isValidationDue = false;
            long lastPosition = source.getLastPosition();
            addBlocks(() -> validateFiles(lastPosition), /* isFinal= */ true, 0);
        }
    }

    /**
     * @param isFinal whether no later block replaces these
     * @param failurePosition where the preparation continues if {@code task} fails
     */
    private CompletableFuture<Boolean> addBlocks(
            Callable<List<CachedRange>> task, boolean isFinal, long failurePosition) {
        isPreparing = true;
        return context.loop().runInBackground(task).handle((ranges, failure) -> {
            isPreparing = false;
            if (isValidationDue) {
                return false;
            }
            if (failure != null) {
                LOGGER.warn("Cannot prepare the blocks after position {}: {}", preparedPosition, failure.toString());
                preparedPosition = failurePosition;
                return false;
            }
            for (CachedRange range : ranges) {
                // A short block with the same range has the same file.
                preparedByAfterPosition.remove(range.startPosition(), range);
                deleteBlocks(
                        preparedByAfterPosition.tailMap(range.startPosition()).values());
                preparedByAfterPosition.put(range.startPosition(), range);
                if (isFinal) {
                    preparedPosition = Math.max(preparedPosition, range.endPosition());
                }
            }
            discardBlocks(discardedPosition);
            return true;
        });
    }

    private List<CachedRange> validateFiles(long lastPosition) throws IOException {
        Map<Long, CachedRange> validByAfterPosition = new TreeMap<>();
        for (CachedRange range : CachedRange.parseFileNames(cache.listFiles())) {
            if (range.endPosition() <= lastPosition
                    && range.hasInputs(source.readChainHash(range.endPosition()), List.of())
                    && readBlock(range) != null) {
                validByAfterPosition.put(range.startPosition(), range);
            }
        }
        List<CachedRange> ranges = List.copyOf(validByAfterPosition.values());
        cache.retainFiles(ranges.stream().map(HistoryBlocks::getFileName).toList());
        return ranges;
    }

    /** Returns null if the file is absent or damaged. */
    private @Nullable Block readBlock(CachedRange range) {
        try {
            return Block.parse(cache.readFile(getFileName(range)));
        } catch (IOException e) {
            LOGGER.warn("Encoding the block after position {} again: {}", range.startPosition(), e.toString());
            return null;
        }
    }

    private Block encodeBlock(long afterPosition, long readPosition, long lastPosition) throws IOException {
        BlockEncoder encoder = new BlockEncoder(context.id().group(), afterPosition);
        for (long position = readPosition; position < lastPosition; position += READ_STEP_POSITIONS) {
            source.readOperations(position, Math.min(position + READ_STEP_POSITIONS, lastPosition), recorded -> {
                if (!encoder.isFull()) {
                    encoder.add(recorded);
                }
            });
            if (encoder.isFull()) {
                return encoder.finish(encoder.getLastPosition());
            }
        }
        return encoder.finish(lastPosition);
    }

    private CachedRange writeBlock(Block block) throws IOException {
        CachedRange range = CachedRange.of(
                block.getAfterPosition(),
                block.getLastPosition(),
                source.readChainHash(block.getLastPosition()),
                List.of());
        cache.writeFile(getFileName(range), block.getBytes());
        return range;
    }

    private static String getFileName(CachedRange range) {
        return range.getFileName("block");
    }
}
