package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.runtime.TaskQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The index of one store's durable history on this node: block files, then a tail of small blocks that are in the
 * journal and in memory. It has no holes. Confined to the event loop.
 */
final class StoreHistory {
    private final int store;
    private final TaskQueue fileWrites = new TaskQueue(1);
    /** The start of each file, and the end of the last one. Copied on write, so that a reader's snapshot costs nothing. */
    private volatile long[] fileBoundaries = {0};

    /** The files that a preceding file now covers, and that are not deleted yet. */
    private List<Extent> obsoleteFiles = List.of();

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
        return fileBoundaries[fileBoundaries.length - 1];
    }

    /** Returns the position up to which operations may have been deleted. */
    long getCheckpointPosition() {
        return checkpointPosition;
    }

    /** Records a checkpoint, and returns the files that it covers, unless those are pruned already. */
    List<Extent> advanceCheckpoint(long position) {
        checkpointPosition = Math.max(checkpointPosition, position);
        long end = fileBoundaries[findFloorIndex(fileBoundaries, checkpointPosition)];
        return end > prunedFilePosition ? getExtents(0, end) : List.of();
    }

    long getPrunedFilePosition() {
        return prunedFilePosition;
    }

    void markPruned(long position) {
        prunedFilePosition = position;
    }

    List<Extent> getObsoleteFiles() {
        return obsoleteFiles;
    }

    void setObsoleteFiles(List<Extent> files) {
        obsoleteFiles = files;
    }

    /** Records the files that end at the ascending {@code positions}. */
    void restoreFiles(LongSortedSet positions) {
        fileBoundaries = LongStream.concat(
                        LongStream.of(0), positions.longStream().filter(position -> position > 0))
                .toArray();
    }

    /** Returns the file that now holds the start of {@code file}. Thread-safe. */
    Extent resolveFile(Extent file) {
        long[] boundaries = fileBoundaries;
        int index = findFloorIndex(boundaries, file.afterPosition());
        return boundaries[index] == file.afterPosition()
                ? file
                : new Extent(store, boundaries[index], boundaries[index + 1], null);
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
        long[] old = fileBoundaries;
        LongArrayList boundaries = new LongArrayList(old);
        int index = findFloorIndex(old, afterPosition - 1) + 1;
        boundaries.removeElements(index, findFloorIndex(old, lastPosition) + 1);
        boundaries.addElements(index, new long[] {afterPosition, lastPosition});
        fileBoundaries = boundaries.toLongArray();
        tail.removeIf(block -> block.getLastPosition() <= lastPosition);
    }

    @Nullable
    Extent getLastFile() {
        long filedPosition = getFiledPosition();
        return fileBoundaries.length == 1
                ? null
                : getExtents(filedPosition - 1, filedPosition).getFirst();
    }

    /** Returns, in order, the extents that overlap {@code (afterPosition, lastPosition]}, without visiting each file. */
    List<Extent> getExtents(long afterPosition, long lastPosition) {
        long[] boundaries = fileBoundaries;
        int firstIndex = findFloorIndex(boundaries, afterPosition);
        int fileCount = Math.min(findFloorIndex(boundaries, lastPosition - 1) + 1, boundaries.length - 1) - firstIndex;
        List<Extent> tailExtents = getTailExtents(afterPosition, lastPosition);
        return new AbstractList<>() {
            @Override
            public int size() {
                return fileCount + tailExtents.size();
            }

            @Override
            public Extent get(int index) {
                return Objects.checkIndex(index, size()) < fileCount
                        ? new Extent(store, boundaries[firstIndex + index], boundaries[firstIndex + index + 1], null)
                        : tailExtents.get(index - fileCount);
            }
        };
    }

    /** Returns the index of the last boundary at or below {@code position}, or -1. */
    private static int findFloorIndex(long[] boundaries, long position) {
        int index = Arrays.binarySearch(boundaries, position);
        return index >= 0 ? index : -index - 2;
    }

    private List<Extent> getTailExtents(long afterPosition, long lastPosition) {
        List<Extent> extents = new ArrayList<>();
        long start = getFiledPosition();
        for (Block block : tail) {
            if (start < lastPosition && block.getLastPosition() > afterPosition) {
                extents.add(new Extent(store, start, block.getLastPosition(), block));
            }
            start = Math.max(start, block.getLastPosition());
        }
        return extents;
    }
}
