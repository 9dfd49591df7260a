package com.valmere.escrow.hub.archive.storage;

import com.valmere.escrow.hub.wire.OperationPositions;
import com.valmere.escrow.protocol.block.Block;
import com.valmere.escrow.protocol.block.BlockEncoder;
import com.valmere.escrow.protocol.wire.BlockHeader;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.NodeContext;
import com.valmere.escrow.runtime.TaskQueue;
import com.valmere.escrow.runtime.UnreadableDataException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Deletes single operations from this node's archive, which only the repair of a fork does. Each deletion starts a new
 * <em>revision</em>, by which the state that is derived from the archive detects that it is stale. Confined to the event loop.
 */
public final class OperationDeleter {
    private static final String REVISION_FILE_NAME = "revision";

    private final NodeContext context;
    private final ArchiveStorage storage;
    private final Disk directory;
    private final TaskQueue deletions = new TaskQueue(1);
    private volatile long revision;

    public OperationDeleter(NodeContext context, ArchiveStorage storage) throws IOException {
        this.context = context;
        this.storage = storage;
        this.directory = context.disk().openDirectory("archive");
        this.revision = directory.exists(REVISION_FILE_NAME) ? readRevision() : 0;
    }

    /** Thread-safe. */
    public long getRevision() {
        return revision;
    }

    /** The new revision is durable before the first file changes, and visible only after the last one has. Idempotent. */
    public CompletableFuture<Void> deleteOperations(OperationPositions request) {
        List<Long> positions = request.getPositionsList();
        long nextRevision = context.random().nextLong();
        return deletions.submit(() -> context.loop()
                .runInBackground(() -> writeRevision(nextRevision))
                .thenCompose(_ -> storage.rewriteFiles(
                        request.getStore(),
                        positions.getFirst() - 1,
                        positions.getLast(),
                        files -> encodeWithout(files, new LongOpenHashSet(positions))))
                .whenComplete((_, _) -> revision = nextRevision));
    }

    private List<Block> encodeWithout(List<Extent> files, LongSet positions) throws IOException {
        List<Block> blocks = new ArrayList<>();
        for (Extent file : files) {
            BlockEncoder encoder = new BlockEncoder(file.store(), file.afterPosition());
            storage.openExtent(file, 0).forEachRemaining(recorded -> {
                if (!positions.contains(recorded.position())) {
                    encoder.add(recorded);
                }
            });
            Block block = encoder.finish(file.lastPosition());
            BlockHeader oldHeader = storage.readHeader(file);
            if (block.getHeader().getOperationCount() < oldHeader.getOperationCount()) {
                blocks.add(oldHeader.getIsFull() ? block.markFull() : block);
            }
        }
        return blocks;
    }

    /** A damaged file yields an arbitrary revision, which costs only a rescan. */
    private long readRevision() throws IOException {
        try (DiskFile file = directory.openFile(REVISION_FILE_NAME)) {
            return ByteBuffer.wrap(Arrays.copyOf(DiskFiles.readPrefix(file, Long.BYTES), Long.BYTES))
                    .getLong();
        } catch (UnreadableDataException _) {
            return writeRevision(context.random().nextLong());
        }
    }

    private long writeRevision(long value) throws IOException {
        DiskFiles.replaceFile(
                directory,
                REVISION_FILE_NAME,
                REVISION_FILE_NAME + ".tmp",
                file -> file.write(0, ByteBuffer.allocate(Long.BYTES).putLong(0, value)));
        return value;
    }
}
