package com.valmere.escrow.replication.snapshot;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** The checksummed blocks in which snapshot files are verified and transferred. */
final class Blocks {
    static final int SIZE_BYTES = 256 << 10;
    /** Limits the dirty pages that a concurrent commit's fsync can queue behind. */
    private static final int SYNC_INTERVAL_BLOCKS = 8;

    private Blocks() {}

    static long getOffset(int blockIndex) {
        return (long) blockIndex * SIZE_BYTES;
    }

    /** Returns false if {@code file} lacks the block, cannot read it, or holds other bytes. */
    static boolean tryReadBlock(DiskFile file, SnapshotFile description, int blockIndex, ByteBuffer block)
            throws IOException {
        try {
            readBytes(file, description.getSizeBytes(), blockIndex, block);
        } catch (EOFException | UnreadableDataException _) {
            return false;
        }
        return computeChecksum(block) == description.getBlockChecksums(blockIndex);
    }

    static boolean hasAllBlocks(DiskFile file, SnapshotFile description) throws IOException {
        ByteBuffer block = allocateBuffer(description.getSizeBytes());
        boolean hasAllBlocks = file.getSize() >= description.getSizeBytes();
        for (int blockIndex = 0; hasAllBlocks && blockIndex < description.getBlockChecksumsCount(); blockIndex++) {
            hasAllBlocks = tryReadBlock(file, description, blockIndex, block);
        }
        return hasAllBlocks;
    }

    /** Returns whether every byte of {@code file} from {@code startOffset} on is readable. */
    static boolean isTailReadable(DiskFile file, long startOffset) throws IOException {
        long sizeBytes = file.getSize();
        ByteBuffer block = allocateBuffer(sizeBytes);
        try {
            for (int blockIndex = (int) (startOffset / SIZE_BYTES); getOffset(blockIndex) < sizeBytes; blockIndex++) {
                readBytes(file, sizeBytes, blockIndex, block);
            }
            return true;
        } catch (EOFException | UnreadableDataException _) {
            return false;
        }
    }

    /** Returns whether both files are readable and equal up to the end of the shorter one. */
    static boolean hasEqualPrefix(DiskFile first, DiskFile second) throws IOException {
        long sizeBytes = Math.min(first.getSize(), second.getSize());
        ByteBuffer firstBlock = allocateBuffer(sizeBytes);
        ByteBuffer secondBlock = allocateBuffer(sizeBytes);
        try {
            for (int blockIndex = 0; getOffset(blockIndex) < sizeBytes; blockIndex++) {
                readBytes(first, sizeBytes, blockIndex, firstBlock);
                readBytes(second, sizeBytes, blockIndex, secondBlock);
                if (!firstBlock.equals(secondBlock)) {
                    return false;
                }
            }
            return true;
        } catch (EOFException | UnreadableDataException _) {
            return false;
        }
    }

    static void readBlock(DiskFile file, SnapshotFile description, int blockIndex, ByteBuffer block)
            throws IOException {
        if (!tryReadBlock(file, description, blockIndex, block)) {
            throw new CorruptStateException(description.getName()
                    + " is unreadable or fails its checksum in the block at offset " + getOffset(blockIndex));
        }
    }

    static void writeBlock(DiskFile file, int blockIndex, ByteBuffer block) throws IOException {
        file.write(getOffset(blockIndex), block);
        if ((blockIndex + 1) % SYNC_INTERVAL_BLOCKS == 0) {
            file.sync();
        }
    }

    /** Describes the first {@code sizeBytes} of an append-only file, and reads only what follows {@code known}. */
    static SnapshotFile extendDescription(DiskFile file, SnapshotFile known, long sizeBytes, ByteBuffer block)
            throws IOException {
        int blockIndex = (int) (Math.min(known.getSizeBytes(), sizeBytes) / SIZE_BYTES);
        int firstBlockIndex = blockIndex;
        SnapshotFile.Builder description = SnapshotFile.newBuilder()
                .setName(known.getName())
                .setSizeBytes(sizeBytes)
                .addAllBlockChecksums(known.getBlockChecksumsList().subList(0, blockIndex));
        for (; getOffset(blockIndex) < sizeBytes; blockIndex++) {
            readBytes(file, sizeBytes, blockIndex, block);
            description.addBlockChecksums(computeChecksum(block));
        }
        if (firstBlockIndex < known.getBlockChecksumsCount()) {
            // The partial block has a new checksum, which must not hide damage to its old bytes.
            readBlock(file, known, firstBlockIndex, block);
        }
        return description.build();
    }

    /** Returns a buffer that holds any block of a file of {@code fileSizeBytes}. */
    static ByteBuffer allocateBuffer(long fileSizeBytes) {
        return ByteBuffer.allocate((int) Math.min(SIZE_BYTES, fileSizeBytes));
    }

    private static void readBytes(DiskFile file, long fileSizeBytes, int blockIndex, ByteBuffer block)
            throws IOException {
        long offset = getOffset(blockIndex);
        file.read(offset, block.clear().limit((int) Math.min(SIZE_BYTES, fileSizeBytes - offset)));
        block.flip();
    }
}
