package com.valmere.escrow.replication.snapshot;

import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.replication.wire.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Divides a snapshot's files into chunks of whole {@link Blocks}, which suit an object store. */
public final class SnapshotChunks {
    static final int BLOCKS_PER_CHUNK = 16;
    public static final int SIZE_BYTES = BLOCKS_PER_CHUNK * Blocks.SIZE_BYTES;

    private SnapshotChunks() {}

    /** Returns the image, and then the state files. */
    public static List<SnapshotFile> listFiles(SnapshotManifest manifest) {
        return Stream.concat(Stream.of(manifest.getImage()), manifest.getStateFilesList().stream())
                .toList();
    }

    public static int countChunks(SnapshotFile file) {
        return Math.toIntExact(Math.ceilDiv(file.getSizeBytes(), SIZE_BYTES));
    }

    /** Returns whether both versions of an append-only file have the same chunk at {@code chunkIndex}. */
    public static boolean isChunkUnchanged(SnapshotFile previous, SnapshotFile current, int chunkIndex) {
        return previous.getName().equals(current.getName())
                && chunkIndex < countChunks(previous)
                && getChunkSizeBytes(previous, chunkIndex) == getChunkSizeBytes(current, chunkIndex)
                && getChecksums(previous, chunkIndex).equals(getChecksums(current, chunkIndex));
    }

    /** Returns whether {@code chunk} has the size and the checksums that {@code file} describes. */
    public static boolean isChunkIntact(SnapshotFile file, int chunkIndex, byte[] chunk) {
        List<Integer> checksums = new ArrayList<>();
        for (int offset = 0; offset < chunk.length; offset += Blocks.SIZE_BYTES) {
            checksums.add(Checksums.computeChecksum(chunk, offset, Math.min(Blocks.SIZE_BYTES, chunk.length - offset)));
        }
        return chunk.length == getChunkSizeBytes(file, chunkIndex) && checksums.equals(getChecksums(file, chunkIndex));
    }

    static int getChunkSizeBytes(SnapshotFile file, int chunkIndex) {
        return (int) Math.min(SIZE_BYTES, file.getSizeBytes() - (long) chunkIndex * SIZE_BYTES);
    }

    private static List<Integer> getChecksums(SnapshotFile file, int chunkIndex) {
        int firstBlockIndex = chunkIndex * BLOCKS_PER_CHUNK;
        return file.getBlockChecksumsList()
                .subList(firstBlockIndex, Math.min(firstBlockIndex + BLOCKS_PER_CHUNK, file.getBlockChecksumsCount()));
    }
}
