package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.Checksums;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.store.wire.LogRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Unlike a {@link SegmentReader}, skips the damaged parts of a segment file. An absent file has no records. Blocking. */
final class RecordScanner implements Closeable {
    private static final int WINDOW_SIZE_BYTES = 256 << 10;
    /** Exceeds every record. It bounds the work for a damaged length. */
    private static final int MAX_PAYLOAD_SIZE_BYTES = 4 << 20;

    private final @Nullable DiskFile file;
    private final long sizeBytes;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private long windowOffset;
    private long offset = LogFiles.HEADER_SIZE_BYTES;

    RecordScanner(Disk directory, String name) throws IOException {
        file = directory.exists(name) ? directory.openFile(name) : null;
        sizeBytes = file == null ? 0 : file.getSize();
    }

    /** Returns the next record that passes its checksum, or null after the last. */
    @Nullable
    LogRecord readNext() throws IOException {
        for (; file != null && offset + SegmentReader.FRAME_SIZE_BYTES < sizeBytes; offset++) {
            int length = readBytes(file, Integer.BYTES).getInt();
            int frameSize = SegmentReader.FRAME_SIZE_BYTES + length;
            if (length > 0 && length <= MAX_PAYLOAD_SIZE_BYTES && offset + frameSize <= sizeBytes) {
                ByteBuffer frame = readBytes(file, frameSize);
                if (frame.getInt(Integer.BYTES)
                        == Checksums.computeChecksum(frame.slice(SegmentReader.FRAME_SIZE_BYTES, length))) {
                    offset += frameSize;
                    return LogRecord.parseFrom(frame.slice(SegmentReader.FRAME_SIZE_BYTES, length));
                }
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }

    private ByteBuffer readBytes(DiskFile source, int length) throws IOException {
        if (offset + length > windowOffset + window.limit()) {
            windowOffset = offset;
            window = ByteBuffer.wrap(DiskFiles.readIntactBytes(source, offset, Math.max(length, WINDOW_SIZE_BYTES)));
        }
        return window.slice((int) (offset - windowOffset), length);
    }
}
