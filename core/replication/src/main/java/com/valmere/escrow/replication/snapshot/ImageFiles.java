package com.valmere.escrow.replication.snapshot;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import com.valmere.escrow.replication.Snapshot;
import com.valmere.escrow.replication.wire.SnapshotFile;
import com.valmere.escrow.runtime.DiskFile;
import it.unimi.dsi.fastutil.io.FastBufferedInputStream;
import it.unimi.dsi.fastutil.io.FastBufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/** The image of a state machine's memory: one zstd stream, stored in {@link Blocks}. */
final class ImageFiles {
    private static final int COMPRESSION_LEVEL = 1;
    private static final int BUFFER_SIZE_BYTES = 64 << 10;

    private ImageFiles() {}

    /** Writes and syncs the image, and returns its description. */
    static SnapshotFile writeImage(Snapshot snapshot, DiskFile file, String name) throws IOException {
        BlockOutputStream blocks = new BlockOutputStream(file);
        try (OutputStream output = new FastBufferedOutputStream(
                new ZstdOutputStreamNoFinalizer(blocks, COMPRESSION_LEVEL), BUFFER_SIZE_BYTES)) {
            snapshot.writeTo(output);
        }
        blocks.writeBlock();
        file.sync();
        return blocks.description.setName(name).build();
    }

    /** Returns a stream that verifies each block before it yields any of its bytes. */
    static InputStream openImage(DiskFile file, SnapshotFile description) throws IOException {
        return new FastBufferedInputStream(
                new ZstdInputStreamNoFinalizer(new BlockInputStream(file, description)), BUFFER_SIZE_BYTES);
    }

    private static final class BlockOutputStream extends OutputStream {
        private final DiskFile file;
        private final SnapshotFile.Builder description = SnapshotFile.newBuilder();
        private final ByteBuffer block = ByteBuffer.allocate(Blocks.SIZE_BYTES);

        BlockOutputStream(DiskFile file) {
            this.file = file;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            for (int end = offset + length; offset < end; ) {
                if (!block.hasRemaining()) {
                    writeBlock();
                }
                int count = Math.min(end - offset, block.remaining());
                block.put(bytes, offset, count);
                offset += count;
            }
        }

        void writeBlock() throws IOException {
            int blockIndex = description.getBlockChecksumsCount();
            description.addBlockChecksums(computeChecksum(block.flip()));
            description.setSizeBytes(description.getSizeBytes() + block.remaining());
            Blocks.writeBlock(file, blockIndex, block);
            block.clear();
        }
    }

    private static final class BlockInputStream extends InputStream {
        private final DiskFile file;
        private final SnapshotFile description;
        private final ByteBuffer block;
        private int nextBlockIndex;

        BlockInputStream(DiskFile file, SnapshotFile description) {
            this.file = file;
            this.description = description;
            this.block = Blocks.allocateBuffer(description.getSizeBytes()).limit(0);
        }

        @Override
        public int read() throws IOException {
            return fillBlock() ? Byte.toUnsignedInt(block.get()) : -1;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            if (!fillBlock()) {
                return -1;
            }
            int count = Math.min(length, block.remaining());
            block.get(bytes, offset, count);
            return count;
        }

        private boolean fillBlock() throws IOException {
            if (!block.hasRemaining() && nextBlockIndex < description.getBlockChecksumsCount()) {
                Blocks.readBlock(file, description, nextBlockIndex++, block);
            }
            return block.hasRemaining();
        }
    }
}
