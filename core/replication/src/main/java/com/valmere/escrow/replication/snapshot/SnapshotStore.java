package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Replica;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.replication.StateMachine;
import com.valmere.escrow.replication.io.Directories;
import com.valmere.escrow.replication.io.MessageFiles;
import com.valmere.escrow.replication.log.Lineage;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.EventLoop;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A node's one durable snapshot: a manifest, an image, and prefixes of the state machine's files. Confined to the event
 * loop, except where a method says otherwise.
 *
 * <p>A local snapshot takes effect when its manifest replaces the last one. A peer's snapshot is assembled in the
 * download directory, and takes effect when its manifest is written there: from then on a restart completes the install.
 */
public final class SnapshotStore {
    public static final String DIRECTORY = "snapshot";
    public static final String QUARANTINE_DIRECTORY = "state-corrupt";
    public static final String MANIFEST_FILE = "manifest";

    private static final String EXPECTED_MANIFEST_FILE = "expected-manifest";
    private static final String REJECTED_DIRECTORY = "rejected";
    private static final String IMAGE_SUFFIX = ".zst";

    private final Disk directory;
    private final Disk stateDirectory;
    private final Disk quarantineDirectory;
    private final Disk downloadDirectory;
    private final Disk downloadStateDirectory;
    private SnapshotManifest manifest = SnapshotManifest.getDefaultInstance();

    public SnapshotStore(Disk disk) throws IOException {
        directory = disk.openDirectory(DIRECTORY);
        quarantineDirectory = disk.openDirectory(QUARANTINE_DIRECTORY);
        stateDirectory = disk.openDirectory(Replica.STATE_DIRECTORY);
        downloadDirectory = disk.openDirectory("snapshot-download");
        downloadStateDirectory = downloadDirectory.openDirectory(Replica.STATE_DIRECTORY);
    }

    /** Returns the durable snapshot's manifest, whose index is 0 if there is none. */
    public SnapshotManifest getManifest() {
        return manifest;
    }

    /** Reads and returns the manifest. Throws {@link CorruptStateException} if it is damaged. */
    public SnapshotManifest loadManifest() throws IOException {
        manifest = SnapshotManifest.getDefaultInstance();
        completeInstall();
        if (downloadDirectory.exists(REJECTED_DIRECTORY)) {
            Directories.deleteDirectory(downloadDirectory, REJECTED_DIRECTORY);
        }
        if (directory.exists(MANIFEST_FILE)) {
            // A crash of the process may have left the manifest's name unsynced.
            directory.syncDirectory();
            SnapshotManifest loaded = MessageFiles.readMessage(directory, MANIFEST_FILE, SnapshotManifest.parser());
            if (loaded == null) {
                throw new CorruptStateException("the snapshot manifest is unreadable or fails its checksum");
            }
            manifest = loaded;
        }
        deleteOtherImages(manifest);
        return manifest;
    }

    /** Gives {@code stateMachine} the state of the loaded manifest. */
    public void restoreState(StateMachine<?> stateMachine) throws IOException {
        if (manifest.getIndex() == 0) {
            stateMachine.reset();
            return;
        }
        try (OpenSnapshot snapshot = openSnapshot();
                InputStream image = ImageFiles.openImage(snapshot.getFile(0), manifest.getImage())) {
            snapshot.verifySizes();
            stateMachine.restoreSnapshot(image);
        }
        stateMachine.onSnapshotDurable();
    }

    /** Checks every block of the state files in the background, since a restore does not read them. */
    public CompletableFuture<?> verifyStateFiles(EventLoop loop) throws IOException {
        if (manifest.getStateFilesCount() == 0) {
            return CompletableFuture.completedFuture(manifest);
        }
        OpenSnapshot snapshot = openSnapshot();
        return loop.runInBackground(() -> {
            try (snapshot) {
                snapshot.verifyStateFiles();
                return snapshot.getManifest();
            }
        });
    }

    /** Loads the manifest, and returns whether it and every block that it describes pass their checksums. Blocking. */
    public boolean verifySnapshot() throws IOException {
        try {
            if (loadManifest().getIndex() > 0) {
                try (OpenSnapshot snapshot = openSnapshot()) {
                    snapshot.verifyAllFiles();
                }
            }
            return true;
        } catch (CorruptStateException _) {
            return false;
        }
    }

    /** Reverses {@link #quarantineStateFiles}, for a directory that no peer will repair. */
    public void restoreQuarantinedFiles() throws IOException {
        Directories.deleteEmptyFiles(stateDirectory);
        Directories.deleteFiles(quarantineDirectory, stateDirectory::exists);
        Directories.moveFiles(quarantineDirectory, stateDirectory);
    }

    /**
     * Moves damaged state files out of the state machine's reach. A download copies their intact blocks to new files,
     * because a write need not repair an unreadable sector.
     */
    public void quarantineStateFiles() throws IOException {
        // A restart during a repair creates empty files, which must not replace the quarantined ones.
        Directories.deleteEmptyFiles(stateDirectory);
        Directories.moveFiles(stateDirectory, quarantineDirectory);
        manifest = SnapshotManifest.getDefaultInstance();
    }

    /** Makes a completely downloaded snapshot the one that {@link #loadManifest} finds. */
    public void commitDownload(SnapshotManifest downloaded) throws IOException {
        stateDirectory.syncDirectory();
        downloadStateDirectory.syncDirectory();
        MessageFiles.writeMessage(downloadDirectory, MANIFEST_FILE, downloaded);
    }

    public boolean hasIncompleteDownload() throws IOException {
        return !downloadDirectory.exists(MANIFEST_FILE)
                && !downloadStateDirectory.listFiles().isEmpty();
    }

    /** Returns whether {@code next} includes every command of the snapshot that was being downloaded. */
    public boolean extendsDownload(SnapshotManifest next) throws IOException {
        SnapshotManifest previous =
                MessageFiles.readMessage(downloadDirectory, EXPECTED_MANIFEST_FILE, SnapshotManifest.parser());
        return previous != null
                && previous.getIndex() <= next.getIndex()
                && Objects.equals(
                        Lineage.findRange(previous.getLineageList(), previous.getIndex()),
                        Lineage.findRange(next.getLineageList(), previous.getIndex()));
    }

    public void moveDownloadedStateFiles(Disk target) throws IOException {
        Directories.moveFiles(downloadStateDirectory, target);
    }

    public void deleteDownload() throws IOException {
        Directories.deleteFiles(downloadDirectory, _ -> true);
        Directories.deleteFiles(downloadStateDirectory, _ -> true);
    }

    /**
     * Makes {@code snapshot} durable, on a background thread. The caller then calls {@link #adoptManifest}.
     *
     * @param header the manifest without its files
     */
    public SnapshotManifest writeSnapshot(
            Snapshot snapshot,
            StateFileVerifier verifier,
            SnapshotManifest previous,
            SnapshotManifest header,
            long imageId)
            throws IOException {
        SnapshotManifest.Builder written = header.toBuilder();
        // Replicas may write different bytes for one index, so the name is unique.
        String imageName = header.getIndex() + "-" + Long.toHexString(imageId) + IMAGE_SUFFIX;
        try (DiskFile file = directory.openFile(imageName)) {
            written.setImage(ImageFiles.writeImage(snapshot, file, imageName));
        }
        Map<String, SnapshotFile> knownFiles = new HashMap<>();
        previous.getStateFilesList().forEach(file -> knownFiles.put(file.getName(), file));
        for (Snapshot.FilePrefix prefix : snapshot.getFiles()) {
            written.addStateFiles(syncStateFile(prefix, verifier, knownFiles.get(prefix.name())));
        }
        stateDirectory.syncDirectory();
        directory.syncDirectory();
        MessageFiles.writeMessage(directory, MANIFEST_FILE, written.build());
        return written.build();
    }

    public SnapshotReader openReader() throws IOException {
        return openSnapshot();
    }

    /** Makes a copy of {@code source} the durable snapshot of a directory that has none. Blocking. */
    public void importSnapshot(SnapshotReader source) throws IOException {
        manifest = source.getManifest();
        try (OpenSnapshot target = openSnapshot()) {
            for (int fileIndex = 0; fileIndex < target.getFileCount(); fileIndex++) {
                DiskFile file = target.getFile(fileIndex);
                for (int i = 0; i < SnapshotChunks.countChunks(target.getDescription(fileIndex)); i++) {
                    file.write((long) i * SnapshotChunks.SIZE_BYTES, ByteBuffer.wrap(source.readChunk(fileIndex, i)));
                }
                file.sync();
            }
        }
        stateDirectory.syncDirectory();
        directory.syncDirectory();
        MessageFiles.writeMessage(directory, MANIFEST_FILE, manifest);
    }

    void adoptManifest(SnapshotManifest written) {
        manifest = written;
    }

    /** May run on a background thread, while no snapshot is being written. */
    void deleteOtherImages(SnapshotManifest kept) throws IOException {
        deleteOtherImages(directory, kept);
    }

    OpenSnapshot openSnapshot() throws IOException {
        return new OpenSnapshot(manifest, directory, stateDirectory);
    }

    /**
     * Opens the download's image and {@code stateFiles}, which keep what an earlier attempt has written. The install keeps
     * the node's own version of every other state file. May run on a background thread.
     */
    OpenSnapshot openDownload(SnapshotManifest expected, List<SnapshotFile> stateFiles) throws IOException {
        deleteOtherImages(downloadDirectory, expected);
        for (SnapshotFile file : expected.getStateFilesList()) {
            if (!stateFiles.contains(file)) {
                downloadStateDirectory.delete(file.getName());
            }
        }
        MessageFiles.writeMessage(downloadDirectory, EXPECTED_MANIFEST_FILE, expected);
        return new OpenSnapshot(
                expected.toBuilder()
                        .clearStateFiles()
                        .addAllStateFiles(stateFiles)
                        .build(),
                downloadDirectory,
                downloadStateDirectory);
    }

    /** Deletes a damaged download, but keeps its state files until the next {@link #loadManifest}, for a {@link PageRepair}. */
    void rejectDownload() throws IOException {
        moveDownloadedStateFiles(downloadDirectory.openDirectory(REJECTED_DIRECTORY));
        deleteDownload();
    }

    /** Opens the last rejected version of a state file, or returns null. May run on a background thread. */
    @Nullable
    DiskFile openRejectedFile(String name) throws IOException {
        Disk rejectedDirectory = downloadDirectory.openDirectory(REJECTED_DIRECTORY);
        return rejectedDirectory.exists(name) ? rejectedDirectory.openFile(name) : null;
    }

    /** Opens this node's own version of a state file, or returns null if it has none. */
    @Nullable
    DiskFile openLocalFile(String name) throws IOException {
        Disk source = quarantineDirectory.exists(name) ? quarantineDirectory : stateDirectory;
        return source.exists(name) ? source.openFile(name) : null;
    }

    private SnapshotFile syncStateFile(
            Snapshot.FilePrefix prefix, StateFileVerifier verifier, @Nullable SnapshotFile previous)
            throws IOException {
        if (previous != null && previous.getSizeBytes() == prefix.sizeBytes()) {
            return previous;
        }
        SnapshotFile known = previous != null
                ? previous
                : SnapshotFile.newBuilder().setName(prefix.name()).build();
        try (DiskFile file = stateDirectory.openFile(prefix.name())) {
            file.sync();
            ByteBuffer block = Blocks.allocateBuffer(Math.max(prefix.sizeBytes(), known.getSizeBytes()));
            SnapshotFile description = Blocks.extendDescription(file, known, prefix.sizeBytes(), block);
            // This comes last, so it finds any damage that the new checksums include.
            verifier.verifyFile(prefix.name(), file, known.getSizeBytes(), prefix.sizeBytes());
            return description;
        } catch (EOFException e) {
            throw new CorruptStateException(prefix.name() + " is shorter than " + prefix.sizeBytes() + " bytes", e);
        }
    }

    /** Idempotent, so that a crash at any step is repaired by the next start. */
    private void completeInstall() throws IOException {
        SnapshotManifest downloaded =
                MessageFiles.readMessage(downloadDirectory, MANIFEST_FILE, SnapshotManifest.parser());
        if (downloaded == null) {
            return;
        }
        downloadDirectory.syncDirectory();
        // A file that is newer than the snapshot was not checked for unreadable sectors.
        Set<String> names = downloaded.getStateFilesList().stream()
                .map(SnapshotFile::getName)
                .collect(Collectors.toSet());
        Directories.deleteFiles(quarantineDirectory, name -> !names.contains(name));
        // The download omits the intact ones, and replaces the others.
        Directories.moveFiles(quarantineDirectory, stateDirectory);
        for (SnapshotFile file : downloaded.getStateFilesList()) {
            moveIfPresent(downloadStateDirectory, file.getName(), stateDirectory);
        }
        moveIfPresent(downloadDirectory, downloaded.getImage().getName(), directory);
        stateDirectory.syncDirectory();
        directory.syncDirectory();
        downloadDirectory.move(MANIFEST_FILE, directory, MANIFEST_FILE);
        directory.syncDirectory();
        downloadDirectory.syncDirectory();
        deleteDownload();
    }

    private static void moveIfPresent(Disk source, String name, Disk target) throws IOException {
        if (source.exists(name)) {
            source.move(name, target, name);
        }
    }

    private static void deleteOtherImages(Disk imageDirectory, SnapshotManifest kept) throws IOException {
        String keptName = kept.getImage().getName();
        Directories.deleteFiles(imageDirectory, name -> name.endsWith(IMAGE_SUFFIX) && !name.equals(keptName));
    }
}
