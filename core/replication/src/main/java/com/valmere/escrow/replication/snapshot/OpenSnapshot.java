package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.SnapshotReader;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Handles to the files of one snapshot, which keep it readable after a newer one has replaced it. Thread-safe. */
final class OpenSnapshot implements SnapshotReader {
    private final SnapshotManifest manifest;
    private final List<DiskFile> files = new ArrayList<>();

    /** Creates the files that are absent. */
    OpenSnapshot(SnapshotManifest manifest, Disk imageDirectory, Disk stateDirectory) throws IOException {
        this.manifest = manifest;
        files.add(imageDirectory.openFile(manifest.getImage().getName()));
        for (SnapshotFile description : manifest.getStateFilesList()) {
            files.add(stateDirectory.openFile(description.getName()));
        }
    }

    @Override
    public SnapshotManifest getManifest() {
        return manifest;
    }

    int getFileCount() {
        return files.size();
    }

    DiskFile getFile(int fileIndex) {
        return files.get(fileIndex);
    }

    SnapshotFile getDescription(int fileIndex) {
        return fileIndex == 0 ? manifest.getImage() : manifest.getStateFiles(fileIndex - 1);
    }

    ByteBuffer readBlock(int fileIndex, int blockIndex) throws IOException {
        ByteBuffer block = Blocks.allocateBuffer(getDescription(fileIndex).getSizeBytes());
        Blocks.readBlock(getFile(fileIndex), getDescription(fileIndex), blockIndex, block);
        return block;
    }

    @Override
    public byte[] readChunk(int fileIndex, int chunkIndex) throws IOException {
        ByteBuffer chunk = ByteBuffer.allocate(SnapshotChunks.getChunkSizeBytes(getDescription(fileIndex), chunkIndex));
        for (int blockIndex = chunkIndex * SnapshotChunks.BLOCKS_PER_CHUNK; chunk.hasRemaining(); blockIndex++) {
            chunk.put(readBlock(fileIndex, blockIndex));
        }
        return chunk.array();
    }

    void verifySizes() throws IOException {
        for (int fileIndex = 0; fileIndex < files.size(); fileIndex++) {
            SnapshotFile description = getDescription(fileIndex);
            if (getFile(fileIndex).getSize() < description.getSizeBytes()) {
                throw new CorruptStateException(
                        description.getName() + " is missing or shorter than " + description.getSizeBytes() + " bytes");
            }
        }
    }

    void verifyStateFiles() throws IOException {
        verifyFilesFrom(1);
    }

    void verifyAllFiles() throws IOException {
        verifyFilesFrom(0);
    }

    private void verifyFilesFrom(int firstFileIndex) throws IOException {
        ByteBuffer block = ByteBuffer.allocate(Blocks.SIZE_BYTES);
        for (int fileIndex = firstFileIndex; fileIndex < files.size(); fileIndex++) {
            SnapshotFile description = getDescription(fileIndex);
            for (int blockIndex = 0; blockIndex < description.getBlockChecksumsCount(); blockIndex++) {
                Blocks.readBlock(getFile(fileIndex), description, blockIndex, block);
            }
        }
    }

    @Override
    public void close() throws IOException {
        for (DiskFile file : files) {
            file.close();
        }
    }
}
