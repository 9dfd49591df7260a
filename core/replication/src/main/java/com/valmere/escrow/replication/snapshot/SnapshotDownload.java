package com.valmere.escrow.replication.snapshot;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.replication.wire.SnapshotResponse;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.NodeId;
import com.valmere.escrow.runtime.Rpc;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to assemble a peer's snapshot in the download directory. Only blocks that neither an earlier attempt nor
 * the node's own state files hold cross the network. Confined to the event loop; the disk is used in the background.
 */
public final class SnapshotDownload {
    private static final int MAX_CONCURRENT_BLOCKS = 16;
    private static final long REQUEST_TIMEOUT_MS = 5_000;

    private final EventLoop loop;
    private final Rpc<SnapshotRequest, SnapshotResponse> rpc;
    private final NodeId source;
    private final OpenSnapshot target;
    private final Map<String, DiskFile> localFiles = new LinkedHashMap<>();
    private final CompletableFuture<SnapshotManifest> result = new CompletableFuture<>();
    private int nextFileIndex;
    private int nextBlockIndex;
    private int runningBlockCount;
    private @Nullable Throwable firstFailure;

    private SnapshotDownload(
            EventLoop loop, Rpc<SnapshotRequest, SnapshotResponse> rpc, NodeId source, OpenSnapshot target) {
        this.loop = loop;
        this.rpc = rpc;
        this.source = source;
        this.target = target;
    }

    /**
     * Completes when every file is synced. Fails with {@link UnavailableException} if {@code source} does.
     *
     * @param beforeOverwrite runs first, unless the snapshot extends that of the earlier attempt
     */
    public static CompletableFuture<SnapshotManifest> downloadSnapshot(
            EventLoop loop,
            Rpc<SnapshotRequest, SnapshotResponse> rpc,
            SnapshotStore store,
            NodeId source,
            long minIndex,
            IoTask beforeOverwrite) {
        SnapshotRequest request =
                SnapshotRequest.newBuilder().setMinIndex(minIndex).build();
        return rpc.call(source, request, REQUEST_TIMEOUT_MS).thenCompose(response -> {
            try {
                if (!store.extendsDownload(response.getManifest())) {
                    beforeOverwrite.run();
                }
                SnapshotDownload download =
                        new SnapshotDownload(loop, rpc, source, store.openDownload(response.getManifest()));
                download.openLocalFiles(store);
                download.startBlocks();
                return download.result;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void openLocalFiles(SnapshotStore store) throws IOException {
        for (SnapshotFile file : target.getManifest().getStateFilesList()) {
            DiskFile localFile = store.openLocalFile(file.getName());
            if (localFile != null) {
                localFiles.put(file.getName(), localFile);
            }
        }
    }

    private void startBlocks() {
        while (firstFailure == null
                && runningBlockCount < MAX_CONCURRENT_BLOCKS
                && nextFileIndex < target.getFileCount()) {
            if (nextBlockIndex == target.getDescription(nextFileIndex).getBlockChecksumsCount()) {
                nextFileIndex++;
                nextBlockIndex = 0;
                continue;
            }
            runningBlockCount++;
            obtainBlock(nextFileIndex, nextBlockIndex++)
                    .whenCompleteAsync((_, failure) -> IoTask.runOrHalt(loop, () -> finishBlock(failure)), loop);
        }
    }

    private CompletableFuture<?> obtainBlock(int fileIndex, int blockIndex) {
        return loop.runInBackground(() -> tryReuseBlock(fileIndex, blockIndex))
                .thenCompose(isReused ->
                        isReused ? CompletableFuture.completedFuture(blockIndex) : fetchBlock(fileIndex, blockIndex));
    }

    private boolean tryReuseBlock(int fileIndex, int blockIndex) throws IOException {
        SnapshotFile description = target.getDescription(fileIndex);
        ByteBuffer block = Blocks.allocateBuffer(description.getSizeBytes());
        DiskFile localFile = localFiles.get(description.getName());
        boolean isFound = Blocks.tryReadBlock(target.getFile(fileIndex), description, blockIndex, block)
                || (localFile != null && Blocks.tryReadBlock(localFile, description, blockIndex, block));
        if (isFound) {
            // An earlier attempt's block is written too: after a failed fsync, only the page cache holds it.
            Blocks.writeBlock(target.getFile(fileIndex), blockIndex, block);
        }
        return isFound;
    }

    private CompletableFuture<Integer> fetchBlock(int fileIndex, int blockIndex) {
        SnapshotRequest request = SnapshotRequest.newBuilder()
                .setBlock(SnapshotRequest.Block.newBuilder()
                        .setImageName(target.getManifest().getImage().getName())
                        .setFileIndex(fileIndex)
                        .setBlockIndex(blockIndex))
                .build();
        return rpc.call(source, request, REQUEST_TIMEOUT_MS)
                .thenCompose(response -> loop.runInBackground(() -> {
                    ByteBuffer block = response.getBlock().asReadOnlyByteBuffer();
                    SnapshotFile description = target.getDescription(fileIndex);
                    if (computeChecksum(block) != description.getBlockChecksums(blockIndex)) {
                        throw new UnavailableException(source + " sent a damaged block of " + description.getName());
                    }
                    Blocks.writeBlock(target.getFile(fileIndex), blockIndex, block);
                    return blockIndex;
                }));
    }

    private void finishBlock(@Nullable Throwable failure) {
        runningBlockCount--;
        firstFailure = firstFailure == null ? failure : firstFailure;
        startBlocks();
        if (runningBlockCount > 0) {
            return;
        }
        loop.runInBackground(this::syncAndCloseFiles).whenComplete((manifest, syncFailure) -> {
            Throwable cause = syncFailure == null ? firstFailure : syncFailure;
            if (cause == null) {
                result.complete(manifest);
            } else {
                result.completeExceptionally(cause);
            }
        });
    }

    private SnapshotManifest syncAndCloseFiles() throws IOException {
        for (DiskFile localFile : localFiles.values()) {
            localFile.close();
        }
        try (target) {
            for (int fileIndex = 0; fileIndex < target.getFileCount(); fileIndex++) {
                target.getFile(fileIndex).sync();
            }
        }
        return target.getManifest();
    }
}
