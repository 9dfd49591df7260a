package com.valmere.escrow.replication.snapshot;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.io.IoTask;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.replication.wire.SnapshotRequest;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.EventLoop;
import com.valmere.escrow.runtime.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to assemble a peer's snapshot in the download directory. A state file that the node has in full stays where
 * it is. Of the others, only blocks that neither an earlier attempt nor the node's own version holds cross the network.
 * Confined to the event loop; the disk is used in the background.
 */
final class SnapshotDownload {
    /** The files match their manifest, but not their own checksums. An earlier release writes such manifests. */
    static final class DamagedSnapshotException extends UnavailableException {
        private static final long serialVersionUID = 1;

        DamagedSnapshotException(CorruptStateException damage) {
            super(damage.toString());
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotDownload.class);

    private final EventLoop loop;
    private final SnapshotSource source;
    private final SnapshotStore store;
    private final StateFileVerifier verifier;
    private final SnapshotManifest manifest;
    private final Predicate<String> isUnavoidableDamage;
    private final Map<String, DiskFile> localFiles = new LinkedHashMap<>();
    private final CompletableFuture<SnapshotManifest> result = new CompletableFuture<>();
    private int startedFileCount;
    private int nextBlockIndex;
    private int runningBlockCount;
    private @Nullable Throwable firstFailure;

    /** @param isUnavoidableDamage whether the other peer cannot repair the damage that a {@link DamagedSnapshotException}'s message names */
    SnapshotDownload(
            EventLoop loop,
            SnapshotSource source,
            SnapshotStore store,
            StateFileVerifier verifier,
            SnapshotManifest manifest,
            Predicate<String> isUnavoidableDamage) {
        this.loop = loop;
        this.source = source;
        this.store = store;
        this.verifier = verifier;
        this.manifest = manifest;
        this.isUnavoidableDamage = isUnavoidableDamage;
    }

    CompletableFuture<SnapshotManifest> start() {
        try {
            for (SnapshotFile file : manifest.getStateFilesList()) {
                DiskFile localFile = store.openLocalFile(file.getName());
                if (localFile != null) {
                    localFiles.put(file.getName(), localFile);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return loop.runInBackground(() -> store.openDownload(manifest, listIncompleteFiles()))
                .thenCompose(target -> {
                    startBlocks(target);
                    return result;
                });
    }

    /** Returns the state files that the node does not have in full, and syncs the others. */
    private List<SnapshotFile> listIncompleteFiles() throws IOException {
        List<SnapshotFile> incompleteFiles = new ArrayList<>();
        for (SnapshotFile description : manifest.getStateFilesList()) {
            DiskFile localFile = localFiles.get(description.getName());
            // The replay rewrites the tail at the same offsets, and a write need not repair an unreadable sector.
            if (localFile != null
                    && Blocks.hasAllBlocks(localFile, description)
                    && Blocks.isTailReadable(localFile, description.getSizeBytes())) {
                localFile.sync();
            } else {
                incompleteFiles.add(description);
            }
        }
        return incompleteFiles;
    }

    private void startBlocks(OpenSnapshot target) {
        while (firstFailure == null
                && runningBlockCount < source.getWindowBlocks()
                && startedFileCount < target.getFileCount()) {
            // The image comes last, because the state files of an interrupted download are useful without it.
            int fileIndex = (startedFileCount + 1) % target.getFileCount();
            if (nextBlockIndex == target.getDescription(fileIndex).getBlockChecksumsCount()) {
                startedFileCount++;
                nextBlockIndex = 0;
                continue;
            }
            runningBlockCount++;
            obtainBlock(target.getFile(fileIndex), target.getDescription(fileIndex), nextBlockIndex++)
                    .whenCompleteAsync(
                            (_, failure) -> IoTask.runOrHalt(loop, () -> finishBlock(target, failure)), loop);
        }
    }

    private CompletableFuture<?> obtainBlock(DiskFile file, SnapshotFile description, int blockIndex) {
        return loop.runInBackground(() -> tryReuseBlock(file, description, blockIndex))
                .thenCompose(isReused -> isReused
                        ? CompletableFuture.completedFuture(blockIndex)
                        : fetchBlock(file, description, blockIndex));
    }

    private boolean tryReuseBlock(DiskFile file, SnapshotFile description, int blockIndex) throws IOException {
        ByteBuffer block = Blocks.allocateBuffer(description.getSizeBytes());
        DiskFile localFile = localFiles.get(description.getName());
        boolean isFound = Blocks.tryReadBlock(file, description, blockIndex, block)
                || (localFile != null && Blocks.tryReadBlock(localFile, description, blockIndex, block));
        if (isFound) {
            // An earlier attempt's block is written too: after a failed fsync, only the page cache holds it.
            Blocks.writeBlock(file, blockIndex, block);
        }
        return isFound;
    }

    private CompletableFuture<Integer> fetchBlock(DiskFile file, SnapshotFile description, int blockIndex) {
        SnapshotRequest.Block request = SnapshotRequest.Block.newBuilder()
                .setImageName(manifest.getImage().getName())
                // The image, which is no state file, has index 0.
                .setFileIndex(manifest.getStateFilesList().indexOf(description) + 1)
                .setBlockIndex(blockIndex)
                .build();
        return source.fetchBlock(request)
                .thenCompose(bytes -> loop.runInBackground(() -> {
                    ByteBuffer block = bytes.asReadOnlyByteBuffer();
                    if (computeChecksum(block) != description.getBlockChecksums(blockIndex)) {
                        throw new UnavailableException(
                                source.getPeer() + " sent a damaged block of " + description.getName());
                    }
                    Blocks.writeBlock(file, blockIndex, block);
                    return blockIndex;
                }));
    }

    private void finishBlock(OpenSnapshot target, @Nullable Throwable failure) {
        runningBlockCount--;
        firstFailure = firstFailure == null ? failure : firstFailure;
        startBlocks(target);
        if (runningBlockCount > 0) {
            return;
        }
        boolean isComplete = firstFailure == null;
        loop.runInBackground(() -> finishFiles(target, isComplete)).whenComplete((finishedManifest, finishFailure) -> {
            Throwable cause = finishFailure == null ? firstFailure : finishFailure;
            if (cause == null) {
                result.complete(finishedManifest);
            } else {
                result.completeExceptionally(cause);
            }
        });
    }

    /** Syncs and closes the files, and verifies them if {@code isComplete}. Returns the manifest that describes them. */
    private SnapshotManifest finishFiles(OpenSnapshot target, boolean isComplete) throws IOException {
        SnapshotManifest.Builder finished = manifest.toBuilder();
        try (target) {
            for (int fileIndex = 0; fileIndex < target.getFileCount(); fileIndex++) {
                SnapshotFile description = target.getDescription(fileIndex);
                target.getFile(fileIndex).sync();
                if (isComplete && fileIndex > 0) {
                    finished.setStateFiles(
                            manifest.getStateFilesList().indexOf(description),
                            verifyFile(description, target.getFile(fileIndex)));
                }
            }
        } finally {
            for (DiskFile localFile : localFiles.values()) {
                localFile.close();
            }
        }
        return finished.build();
    }

    /**
     * Accepts damage only if no peer lacks it, and {@code file} changes no byte of the node's own version. Returns another
     * description if another copy has repaired it.
     */
    private SnapshotFile verifyFile(SnapshotFile description, DiskFile file) throws IOException {
        try {
            verifier.verifyFile(description.getName(), file, 0, description.getSizeBytes());
        } catch (CorruptStateException e) {
            SnapshotFile repaired = repairFile(description, file);
            if (repaired != null) {
                LOGGER.warn(
                        "another copy's pages have repaired the snapshot of {}: {}", source.getPeer(), e.getMessage());
                return repaired;
            }
            DamagedSnapshotException damage = new DamagedSnapshotException(e);
            DiskFile localFile = localFiles.get(description.getName());
            if (!isUnavoidableDamage.test(damage.getMessage())
                    || (localFile != null && !Blocks.hasEqualPrefix(localFile, file))) {
                throw damage;
            }
            LOGGER.error(
                    "the snapshot of {} is accepted with damage of which no peer has an intact copy: {}",
                    source.getPeer(),
                    e.getMessage());
        }
        return description;
    }

    /** Tries the pages of the node's own version, and then those of the last rejected download. */
    private @Nullable SnapshotFile repairFile(SnapshotFile description, DiskFile file) throws IOException {
        DiskFile localFile = localFiles.get(description.getName());
        SnapshotFile repaired =
                localFile == null ? null : PageRepair.repairFile(description, file, localFile, verifier);
        if (repaired != null) {
            return repaired;
        }
        try (DiskFile rejectedFile = store.openRejectedFile(description.getName())) {
            return rejectedFile == null ? null : PageRepair.repairFile(description, file, rejectedFile, verifier);
        }
    }
}
