package com.valmere.escrow.store.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.CodedInputStream;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.store.wire.LogRecord;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads consecutive records of one segment. A record is its length, its CRC-32C and a {@link LogRecord}. */
final class SegmentReader implements Closeable {
    static final int FRAME_SIZE_BYTES = 2 * Integer.BYTES;

    private static final int SINGLE_READ_SIZE_BYTES = 512;
    private static final int SCAN_READ_SIZE_BYTES = 64 << 10;

    private final long startPosition;
    private final DiskFile file;
    private final int endOffset;
    private final int readSizeBytes;
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private int offset;

    private SegmentReader(DiskFile file, long startPosition, int offset, int endOffset, int readSizeBytes) {
        this.file = file;
        this.startPosition = startPosition;
        this.offset = offset;
        this.endOffset = endOffset;
        this.readSizeBytes = readSizeBytes;
    }

    static SegmentReader openScan(LogFiles files, long startPosition, int offset, int endOffset) throws IOException {
        DiskFile file = files.openExistingFile(LogFiles.getLogName(startPosition));
        return new SegmentReader(file, startPosition, offset, endOffset, SCAN_READ_SIZE_BYTES);
    }

    /** Leaves {@code file} open. */
    static LogRecord readSingleRecord(DiskFile file, long startPosition, int offset, int endOffset) throws IOException {
        return new SegmentReader(file, startPosition, offset, endOffset, SINGLE_READ_SIZE_BYTES).readRecord();
    }

    /** Leaves {@code file} open. */
    static void verifyRecords(DiskFile file, long startPosition, int offset, int endOffset) throws IOException {
        SegmentReader reader = new SegmentReader(file, startPosition, offset, endOffset, SCAN_READ_SIZE_BYTES);
        while (reader.hasRecord()) {
            reader.skipRecord();
        }
    }

    boolean hasRecord() {
        return offset < endOffset;
    }

    int getOffset() {
        return offset;
    }

    LogRecord readRecord() throws IOException {
        int length = skipRecord();
        return LogRecord.parseFrom(CodedInputStream.newInstance(buffer.array(), buffer.position() - length, length));
    }

    /** Verifies the next record and moves past it. Returns the length of its payload, which stays in the buffer. */
    int skipRecord() throws IOException {
        fillBuffer(FRAME_SIZE_BYTES);
        int length = buffer.getInt(buffer.position());
        if (length <= 0 || length > endOffset - offset - FRAME_SIZE_BYTES) {
            throw LogFiles.describeCorruption(LogFiles.getLogName(startPosition), offset);
        }
        fillBuffer(FRAME_SIZE_BYTES + length);
        int payloadStart = buffer.position() + FRAME_SIZE_BYTES;
        if (buffer.getInt(payloadStart - Integer.BYTES) != computeChecksum(buffer.array(), payloadStart, length)) {
            throw LogFiles.describeCorruption(LogFiles.getLogName(startPosition), offset);
        }
        buffer.position(payloadStart + length);
        offset += FRAME_SIZE_BYTES + length;
        return length;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void fillBuffer(int requiredBytes) throws IOException {
        if (buffer.remaining() >= requiredBytes) {
            return;
        }
        if (requiredBytes > endOffset - offset) {
            throw LogFiles.describeCorruption(LogFiles.getLogName(startPosition), offset);
        }
        int sizeBytes = Math.min(Math.max(requiredBytes, readSizeBytes), endOffset - offset);
        if (buffer.capacity() < sizeBytes) {
            buffer = ByteBuffer.allocate(sizeBytes);
        }
        LogFiles.readBytes(file, offset, buffer.clear().limit(sizeBytes));
        buffer.rewind();
    }
}
