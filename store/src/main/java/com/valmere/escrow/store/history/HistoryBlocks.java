package com.valmere.escrow.store.history;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.store.cache.FileCache;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns the event log into history blocks. During a cut it prepares them as files, so that the heal costs the tills no
 * CPU. A block whose file is damaged is encoded again. Confined to the event loop; all file access and encoding run in
 * the background.
 */
public final class HistoryBlocks {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryBlocks.class);
    private static final int READ_STEP_POSITIONS = 1_024;

    /** A little more than a full block holds. */
    private static final int MIN_PREPARED_POSITION_COUNT = 36_000;

    private final NodeContext context;
    private final HistorySource source;
    private final FileCache cache;

    /** The position that each prepared block follows. */
    private final NavigableSet<Long> afterPositions = new TreeSet<>();

    private long preparedPosition;
    private long discardedPosition;
    private boolean isPreparing;
    private int sourceGeneration;

    HistoryBlocks(NodeContext context, HistorySource source) {
        this.context = context;
        this.source = source;
        this.cache = new FileCache(context, "history-cache");
    }

    /** Returns a block of the operations that follow {@code afterPosition}, which ends at or before {@code maxPosition}. */
    CompletableFuture<Block> getBlock(long afterPosition, long maxPosition) {
        // A block that ends where a prepared one starts lets the hub's next fetch find that one.
        Long nextAfterPosition = afterPositions.higher(afterPosition);
        long sourcePosition = Math.min(source.getLastPosition(), maxPosition);
        long lastPosition = nextAfterPosition == null ? sourcePosition : Math.min(sourcePosition, nextAfterPosition);
        long readPosition = source.skipGap(afterPosition);
        boolean isPrepared = afterPositions.contains(afterPosition);
        return context.loop().runInBackground(() -> {
            if (isPrepared) {
                try {
                    Block prepared = Block.parse(cache.readFile(getFileName(afterPosition)));
                    if (prepared.getLastPosition() <= maxPosition) {
                        return prepared;
                    }
                } catch (IOException e) {
                    LOGGER.warn("Encoding the block after position {} again: {}", afterPosition, e.toString());
                }
            }
            return encodeBlock(afterPosition, readPosition, lastPosition);
        });
    }

    /** Prepares one more block of what follows {@code startPosition}, if the log has enough for one and no gap. */
    public void prepareBlock(long startPosition) {
        long afterPosition = Math.max(startPosition, preparedPosition);
        long lastPosition = source.getLastPosition();
        if (isPreparing || lastPosition - afterPosition < MIN_PREPARED_POSITION_COUNT) {
            return;
        }
        isPreparing = true;
        int generation = sourceGeneration;
        context.loop()
                .runInBackground(() -> writeBlock(encodeBlock(afterPosition, afterPosition, lastPosition)))
                .whenComplete((blockLastPosition, failure) -> {
                    isPreparing = false;
                    if (generation != sourceGeneration) {
                        cache.deleteFiles(List.of(getFileName(afterPosition)));
                        return;
                    }
                    preparedPosition = failure == null ? blockLastPosition : lastPosition;
                    afterPositions.add(afterPosition);
                    discardBlocks(discardedPosition);
                    if (failure != null) {
                        LOGGER.warn(
                                "Cannot prepare the block after position {}: {}", afterPosition, failure.toString());
                    }
                });
    }

    /** Deletes the prepared blocks that start before {@code position}. */
    public void discardBlocks(long position) {
        discardedPosition = position;
        NavigableSet<Long> discarded = afterPositions.headSet(position, false);
        cache.deleteFiles(discarded.stream().map(HistoryBlocks::getFileName).toList());
        discarded.clear();
    }

    /** Deletes every prepared block, because the log was replaced, and may hold other operations at their positions. */
    public void discardAllBlocks() {
        discardBlocks(Long.MAX_VALUE);
        discardedPosition = 0;
        preparedPosition = 0;
        sourceGeneration++;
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

    private long writeBlock(Block block) throws IOException {
        cache.writeFile(getFileName(block.getAfterPosition()), block.getBytes());
        return block.getLastPosition();
    }

    private static String getFileName(long afterPosition) {
        return afterPosition + ".block";
    }
}
