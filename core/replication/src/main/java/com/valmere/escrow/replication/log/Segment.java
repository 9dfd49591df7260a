package com.valmere.escrow.replication.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * One log file: a header (magic, version, preallocated size, checksum), {@link Frames}, then zeros. The zeros are
 * written in advance, so that an fsync has no file system metadata to commit. Used by one thread at a time.
 */
final class Segment implements Closeable {
    static final String SUFFIX = ".log";

    private static final int MAGIC = 0x45534C47;
    private static final int VERSION = 1;
    private static final int HEADER_SIZE_BYTES = 16;
    private static final int HEADER_CHECKSUM_OFFSET = 12;
    private static final int ZERO_WRITE_SIZE_BYTES = 64 << 10;
    /** Limits the dirty pages that a concurrent commit's fsync can queue behind. */
    private static final int ZERO_SYNC_INTERVAL_BYTES = 1 << 20;

    /** Receives the records of a segment in order. */
    interface RecordVisitor {
        void visitRecord(Segment segment, int offset, LogRecord record);
    }

    private final int number;
    private final DiskFile file;
    private final int fileIdentity;
    private int preallocatedBytes;
    private int endOffset = HEADER_SIZE_BYTES;
    private boolean isSealed;

    Segment(Disk directory, int number) throws IOException {
        this.number = number;
        this.file = directory.openFile(formatName(number));
        this.fileIdentity = computeChecksum(UTF_8.encode(directory.getFileIdentity(formatName(number))));
    }

    /** Creates an empty segment atomically and durably. */
    static Segment create(Disk directory, int number, int sizeBytes) throws IOException {
        DiskFiles.replaceFile(directory, formatName(number), "segment.tmp", file -> {
            ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE_BYTES);
            header.putInt(MAGIC).putInt(VERSION).putInt(sizeBytes);
            header.putInt(computeChecksum(header.array(), 0, HEADER_CHECKSUM_OFFSET));
            file.write(0, header.flip());
            writeZeros(file, HEADER_SIZE_BYTES, sizeBytes);
        });
        Segment segment = new Segment(directory, number);
        segment.preallocatedBytes = sizeBytes;
        return segment;
    }

    static String formatName(int number) {
        String digits = Integer.toString(number);
        return "0".repeat(10 - digits.length()) + digits + SUFFIX;
    }

    /** Visits every record, and erases a torn tail. */
    void recoverRecords(RecordVisitor visitor) throws IOException {
        byte[] bytes = readBytes(0, Math.toIntExact(file.getSize()));
        parseHeader(bytes);
        int lastFrameOffset = endOffset;
        while (!isSealed && Frames.isValid(bytes, endOffset)) {
            visitor.visitRecord(this, endOffset, LogRecord.parseFrom(Frames.getPayload(bytes, endOffset)));
            isSealed = Frames.isFinal(bytes, endOffset);
            lastFrameOffset = endOffset;
            endOffset += Frames.getFrameSize(bytes, endOffset);
        }
        if (!isSealed && !Frames.isZero(bytes, endOffset, bytes.length)) {
            if (!Frames.isTorn(bytes, endOffset)) {
                throw createCorruptionException(endOffset);
            }
            eraseTail(bytes);
        }
        // After a crash of the process, the last record may be readable without being durable. A failed fsync has also
        // marked its pages clean, so that another fsync would skip them unless they are written again.
        file.write(lastFrameOffset, ByteBuffer.wrap(bytes, lastFrameOffset, endOffset - lastFrameOffset));
        file.sync();
    }

    /** Reserves the next frame for {@code record}, and returns its write, which has not started. */
    RecordWrite prepareRecord(LogRecord record, boolean isFinal) throws IOException {
        ByteBuffer frame = Frames.encodeFrame(record, isFinal);
        int offset = endOffset;
        endOffset = Math.addExact(offset, frame.remaining());
        isSealed = isFinal;
        return new RecordWrite(file, number, offset, frame);
    }

    LogRecord readRecord(int offset) throws IOException {
        int frameSize = Frames.getFrameSize(readBytes(offset, Frames.HEADER_SIZE_BYTES), 0);
        byte[] frame = readBytes(offset, Math.max(frameSize, 0));
        if (!Frames.isValid(frame, 0)) {
            throw createCorruptionException(offset);
        }
        return LogRecord.parseFrom(Frames.getPayload(frame, 0));
    }

    int getNumber() {
        return number;
    }

    int getFileIdentity() {
        return fileIdentity;
    }

    int getPreallocatedBytes() {
        return preallocatedBytes;
    }

    int getUsedBytes() {
        return endOffset;
    }

    boolean isEmpty() {
        return endOffset == HEADER_SIZE_BYTES;
    }

    boolean isSealed() {
        return isSealed;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private void parseHeader(byte[] bytes) throws IOException {
        ByteBuffer header = ByteBuffer.wrap(bytes);
        if (bytes.length < HEADER_SIZE_BYTES
                || header.getInt(HEADER_CHECKSUM_OFFSET) != computeChecksum(bytes, 0, HEADER_CHECKSUM_OFFSET)
                || header.getInt() != MAGIC) {
            throw createCorruptionException(0);
        }
        int version = header.getInt();
        if (version != VERSION) {
            throw new IOException(
                    formatName(number) + " has format version " + version + ", but this release reads " + VERSION);
        }
        preallocatedBytes = header.getInt();
        if (bytes.length < preallocatedBytes) {
            throw createCorruptionException(bytes.length);
        }
    }

    /** Leaves a tail that still counts as torn if power fails again: sectors turn to zero, and the size is kept. */
    private void eraseTail(byte[] bytes) throws IOException {
        int frameSize = Math.max(Frames.getFrameSize(bytes, endOffset), Frames.HEADER_SIZE_BYTES);
        int end = bytes.length;
        while (end > endOffset + frameSize && bytes[end - 1] == 0) {
            end--;
        }
        writeZeros(file, endOffset, end);
    }

    private byte[] readBytes(int offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        try {
            file.read(offset, buffer);
        } catch (EOFException e) {
            throw createCorruptionException(offset);
        } catch (UnreadableDataException e) {
            throw new CorruptLogException("log segment " + formatName(number) + " is unreadable: " + e.getMessage());
        }
        return buffer.array();
    }

    private CorruptLogException createCorruptionException(int offset) {
        return new CorruptLogException("log segment " + formatName(number) + " is corrupt at offset " + offset);
    }

    private static void writeZeros(DiskFile file, int start, int end) throws IOException {
        byte[] zeros = new byte[ZERO_WRITE_SIZE_BYTES];
        for (int offset = start; offset < end; ) {
            int length = Math.min(end - offset, ZERO_WRITE_SIZE_BYTES - offset % ZERO_WRITE_SIZE_BYTES);
            file.write(offset, ByteBuffer.wrap(zeros, 0, length));
            offset += length;
            if (offset % ZERO_SYNC_INTERVAL_BYTES == 0) {
                file.sync();
            }
        }
    }
}
