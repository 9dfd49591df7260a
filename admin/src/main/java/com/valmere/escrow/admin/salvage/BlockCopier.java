package com.valmere.escrow.admin.salvage;

import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Copies files from a failing disk. An unreadable block becomes zeros, which the file's own checksums then reject. */
final class BlockCopier {
    static final int MIN_BLOCK_SIZE_BYTES = DiskFiles.PAGE_SIZE_BYTES;
    private static final int MAX_BLOCK_SIZE_BYTES = 256 << 10;

    /** Has the contract of {@link FileChannel#read(ByteBuffer, long)}. */
    interface Source {
        int read(ByteBuffer destination, long offset) throws IOException;
    }

    private BlockCopier() {}

    /** Returns the number of unreadable bytes. Throws if {@code source} cannot be opened, or {@code target} written. */
    static long copyFile(Path source, Path target) throws IOException {
        try (FileChannel input = FileChannel.open(source);
                OutputStream output = Files.newOutputStream(target)) {
            return copyBytes(input::read, input.size(), output);
        }
    }

    static long copyBytes(Source source, long sizeBytes, OutputStream output) throws IOException {
        return copyRange(source, 0, sizeBytes, MAX_BLOCK_SIZE_BYTES, output);
    }

    private static long copyRange(
            Source source, long startOffset, long endOffset, int blockSizeBytes, OutputStream output)
            throws IOException {
        long unreadableBytes = 0;
        for (long offset = startOffset; offset < endOffset; offset += blockSizeBytes) {
            int length = (int) Math.min(blockSizeBytes, endOffset - offset);
            ByteBuffer block = ByteBuffer.allocate(length);
            if (tryReadBlock(source, offset, block)) {
                output.write(block.array());
            } else if (length > MIN_BLOCK_SIZE_BYTES) {
                unreadableBytes += copyRange(source, offset, offset + length, MIN_BLOCK_SIZE_BYTES, output);
            } else {
                output.write(new byte[length]);
                unreadableBytes += length;
            }
        }
        return unreadableBytes;
    }

    private static boolean tryReadBlock(Source source, long offset, ByteBuffer block) {
        try {
            while (block.hasRemaining()) {
                if (source.read(block, offset + block.position()) < 0) {
                    return false;
                }
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
