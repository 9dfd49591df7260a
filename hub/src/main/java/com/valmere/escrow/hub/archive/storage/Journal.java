package com.valmere.escrow.hub.archive.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.MalformedBlockException;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The write-ahead log of small blocks, shared by all stores of a node so that one fsync covers many of them.
 *
 * <p>A segment is a concatenation of blocks. Confined to the event loop; writes run in the background, one at a time.
 */
final class Journal {
    private static final Logger LOGGER = LoggerFactory.getLogger(Journal.class);
    private static final String SUFFIX = ".journal";
    /** Bounds the fsync rate, because each fsync delays the Raft log on the same disk. */
    private static final long GROUP_COMMIT_DELAY_MS = 20;

    private final EventLoop loop;
    private final Disk directory;
    private final Consumer<Block> onDurable;
    private final TaskQueue writes = new TaskQueue(1);
    private List<Block> batch = new ArrayList<>();
    private CompletableFuture<Void> batchResult = new CompletableFuture<>();
    private long segment;
    private long segmentSizeBytes;

    /** Passes each block of the existing segments, and each block appended later, to {@code onDurable} in order. */
    Journal(EventLoop loop, Disk directory, Consumer<Block> onDurable) throws IOException {
        this.loop = loop;
        this.directory = directory;
        this.onDurable = onDurable;
        for (long existingSegment : listSegments()) {
            replaySegment(existingSegment);
            segment = existingSegment + 1;
        }
        directory.syncDirectory();
    }

    CompletableFuture<Void> append(Block block) {
        if (batch.isEmpty()) {
            loop.schedule(GROUP_COMMIT_DELAY_MS, () -> writes.submit(this::writeBatch));
        }
        batch.add(block);
        return batchResult;
    }

    /** Starts a new segment and returns its number. Every block of an earlier one has reached {@code onDurable}. */
    CompletableFuture<Long> rotateSegment() {
        return writes.submit(() -> CompletableFuture.completedFuture(startSegment()));
    }

    CompletableFuture<Void> deleteSegmentsBefore(long firstKeptSegment) {
        return loop.runInBackground(() -> {
            for (long existingSegment : listSegments()) {
                if (existingSegment < firstKeptSegment) {
                    directory.delete(existingSegment + SUFFIX);
                }
            }
            return null;
        });
    }

    private long startSegment() {
        segmentSizeBytes = 0;
        return ++segment;
    }

    private CompletableFuture<Void> writeBatch() {
        List<Block> blocks = batch;
        CompletableFuture<Void> result = batchResult;
        batch = new ArrayList<>();
        batchResult = new CompletableFuture<>();
        String name = segment + SUFFIX;
        long offset = segmentSizeBytes;
        return loop.runInBackground(() -> writeBlocks(name, offset, blocks)).handle((sizeBytes, failure) -> {
            if (failure == null) {
                segmentSizeBytes += sizeBytes;
                blocks.forEach(onDurable);
                result.complete(null);
            } else {
                // After a failed write or sync, the end of the segment is undefined.
                startSegment();
                result.completeExceptionally(failure);
            }
            return null;
        });
    }

    private int writeBlocks(String name, long offset, List<Block> blocks) throws IOException {
        ByteString bytes =
                ByteString.copyFrom(blocks.stream().map(Block::getBytes).toList());
        try (DiskFile file = directory.openFile(name)) {
            file.write(offset, bytes.asReadOnlyByteBuffer());
            file.sync();
        }
        if (offset == 0) {
            directory.syncDirectory();
        }
        return bytes.size();
    }

    /** Stops at a torn or corrupted block, and skips an unreadable segment. The node then has a lower position, and fetches the rest again. */
    private void replaySegment(long replayedSegment) throws IOException {
        try (DiskFile file = directory.openFile(replayedSegment + SUFFIX)) {
            byte[] bytes = DiskFiles.readAllBytes(file);
            // A killed process may have left unsynced bytes, which are about to be announced as durable. After a failed
            // fsync their pages are clean, so another fsync would skip them unless they are written again.
            file.write(0, ByteBuffer.wrap(bytes));
            file.sync();
            ByteString rest = UnsafeByteOperations.unsafeWrap(bytes);
            while (!rest.isEmpty()) {
                Block block = Block.parse(rest);
                onDurable.accept(block);
                rest = rest.substring(block.getBytes().size());
            }
        } catch (MalformedBlockException | UnreadableDataException e) {
            LOGGER.warn("Ignoring the end of archive journal segment {}: {}", replayedSegment, e.getMessage());
        }
    }

    private long[] listSegments() throws IOException {
        return directory.listFiles().stream()
                .filter(name -> name.matches("\\d{1,18}\\" + SUFFIX))
                .mapToLong(name -> Long.parseLong(name, 0, name.length() - SUFFIX.length(), 10))
                .sorted()
                .toArray();
    }
}
