package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.hub.archive.TaskQueue;
import com.valmere.escrow.protocol.block.Block;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The index of one store's durable history on this node: block files, then a tail of small blocks that are in the
 * journal and in memory. It has no holes. Confined to the event loop.
 */
final class StoreHistory {
    private final int store;
    private final TaskQueue fileWrites = new TaskQueue(1);
    /** The start of each file, and the end of the last one. */
    private final LongSortedSet fileBoundaries = new LongAVLTreeSet(new long[] {0});

    private final List<Block> tail = new ArrayList<>();

    private long checkpointPosition;
    private long prunedFilePosition;

    StoreHistory(int store) {
        this.store = store;
    }

    int getStore() {
        return store;
    }

    /** Returns the queue that serializes changes to this store's files. */
    TaskQueue getFileWrites() {
        return fileWrites;
    }

    long getPosition() {
        return tail.isEmpty() ? getFiledPosition() : tail.getLast().getLastPosition();
    }

    long getFiledPosition() {
        return fileBoundaries.lastLong();
    }

    /** Returns the position up to which operations may have been deleted. */
    long getCheckpointPosition() {
        return checkpointPosition;
    }

    /** Records a checkpoint, and returns the files that it covers, unless those are pruned already. */
    List<Extent> advanceCheckpoint(long position) {
        checkpointPosition = Math.max(checkpointPosition, position);
        long end = fileBoundaries.headSet(checkpointPosition + 1).lastLong();
        return end > prunedFilePosition ? getExtents(0, end) : List.of();
    }

    long getPrunedFilePosition() {
        return prunedFilePosition;
    }

    void markPruned(long position) {
        prunedFilePosition = position;
    }

    List<Block> copyTail() {
        return List.copyOf(tail);
    }

    /** Ignores a block that adds nothing or that would leave a hole, as a journal replay can offer both. */
    void addTailBlock(Block block) {
        if (block.getAfterPosition() <= getPosition() && block.getLastPosition() > getPosition()) {
            tail.add(block);
        }
    }

    /** Records a file with exactly this range, which may replace a shorter file or a prefix of the tail. */
    void addFile(long afterPosition, long lastPosition) {
        fileBoundaries.subSet(afterPosition, lastPosition).clear();
        fileBoundaries.add(afterPosition);
        fileBoundaries.add(lastPosition);
        tail.removeIf(block -> block.getLastPosition() <= lastPosition);
    }

    @Nullable
    Extent getLastFile() {
        long filedPosition = getFiledPosition();
        return fileBoundaries.size() == 1
                ? null
                : getExtents(filedPosition - 1, filedPosition).getFirst();
    }

    /** Returns, in order, the extents that overlap {@code (afterPosition, lastPosition]}. */
    List<Extent> getExtents(long afterPosition, long lastPosition) {
        List<Extent> extents = new ArrayList<>();
        long start = fileBoundaries.headSet(afterPosition + 1).lastLong();
        LongIterator ends = fileBoundaries.iterator(start);
        while (start < lastPosition && ends.hasNext()) {
            long end = ends.nextLong();
            extents.add(new Extent(store, start, end, null));
            start = end;
        }
        for (Block block : tail) {
            if (start < lastPosition && block.getLastPosition() > afterPosition) {
                extents.add(new Extent(store, start, block.getLastPosition(), block));
            }
            start = Math.max(start, block.getLastPosition());
        }
        return extents;
    }
}
