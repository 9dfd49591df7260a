package com.valmere.escrow.store.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.google.protobuf.CodedOutputStream;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The segment to which records are appended, with its index in memory. Writes are buffered and never synced. */
final class ActiveSegment {
    /** The distance between the records whose offsets a summary holds. */
    static final int OFFSET_INTERVAL = 128;

    private static final int MAX_SIZE_BYTES = 32 << 20;
    private static final int MIN_BUFFER_SIZE_BYTES = 4 << 10;
    private static final int MAX_BUFFER_SIZE_BYTES = 64 << 10;

    private static final class SequenceRange {
        long min = Long.MAX_VALUE;
        long max = Long.MIN_VALUE;
    }

    private final LogFiles files;
    private final long startPosition;
    private final SegmentIndex index = new SegmentIndex();
    private final Int2ObjectOpenHashMap<SequenceRange> rangeByStream = new Int2ObjectOpenHashMap<>();
    private final IntArrayList recordOffsets = new IntArrayList();
    private ByteBuffer buffer = ByteBuffer.allocate(MIN_BUFFER_SIZE_BYTES);
    private @Nullable DiskFile file;
    private int recordCount;
    private int sizeBytes;

    ActiveSegment(LogFiles files, long startPosition) {
        this.files = files;
        this.startPosition = startPosition;
    }

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return startPosition + recordCount;
    }

    boolean isEmpty() {
        return recordCount == 0;
    }

    boolean isFull() {
        return Math.max(recordCount, index.getEntryCount())
                        >= files.getSettings().segmentEntryCount()
                || sizeBytes >= MAX_SIZE_BYTES;
    }

    /** Returns the offset of the appended record. */
    int appendRecord(LogRecord record) throws IOException {
        if (isEmpty()) {
            LogFiles.putHeader(buffer);
            sizeBytes = LogFiles.HEADER_SIZE_BYTES;
        }
        int length = record.getSerializedSize();
        reserveBuffer(SegmentReader.FRAME_SIZE_BYTES + length);
        int payloadStart = buffer.position() + SegmentReader.FRAME_SIZE_BYTES;
        record.writeTo(CodedOutputStream.newInstance(buffer.array(), payloadStart, length));
        buffer.putInt(length).putInt(computeChecksum(buffer.array(), payloadStart, length));
        buffer.position(payloadStart + length);
        int offset = sizeBytes;
        countRecord(offset, offset + SegmentReader.FRAME_SIZE_BYTES + length);
        return offset;
    }

    /** Accounts for the record that occupies {@code [offset, endOffset)}. */
    void countRecord(int offset, int endOffset) {
        if (recordCount++ % OFFSET_INTERVAL == 0) {
            recordOffsets.add(offset);
        }
        sizeBytes = endOffset;
    }

    void addIndexEntry(int stream, long sequence, int offset) {
        index.putOffset(stream, sequence, offset);
        SequenceRange range = rangeByStream.computeIfAbsent(stream, _ -> new SequenceRange());
        range.min = Math.min(range.min, sequence);
        range.max = Math.max(range.max, sequence);
    }

    @Nullable
    LogRecord findRecord(int stream, long sequence) throws IOException {
        int offset = index.getOffset(stream, sequence);
        if (offset == SegmentIndex.ABSENT) {
            return null;
        }
        int bufferOffset = offset - getFileSize();
        if (bufferOffset < 0) {
            return SegmentReader.readSingleRecord(openFile(), startPosition, offset, getFileSize());
        }
        return LogRecord.parseFrom(
                buffer.slice(bufferOffset + SegmentReader.FRAME_SIZE_BYTES, buffer.getInt(bufferOffset)));
    }

    /** Writes the buffered records to the file, and describes it. */
    SegmentSummary flushSegment() throws IOException {
        flushBuffer();
        return SegmentSummary.newBuilder()
                .setStartPosition(startPosition)
                .setEndPosition(getEndPosition())
                .setSizeBytes(sizeBytes)
                .addAllRecordOffsets(recordOffsets)
                .build();
    }

    /** Writes the index file and closes the segment. */
    SegmentSummary sealSegment(long retentionTimeMs) throws IOException {
        SegmentSummary.Builder summary =
                flushSegment().toBuilder().setSealedAtMs(retentionTimeMs).setIndexSlotCount(index.getSlotCount());
        closeFile();
        try (DiskFile indexFile = files.createFile(LogFiles.getIndexName(startPosition))) {
            indexFile.write(0, index.encodeFile());
        }
        int[] streams = rangeByStream.keySet().toIntArray();
        Arrays.sort(streams);
        for (int stream : streams) {
            SequenceRange range = rangeByStream.get(stream);
            summary.addStreams(stream).addMinSequences(range.min).addMaxSequences(range.max);
        }
        return summary.build();
    }

    /** Closes the file, and drops the buffered records. */
    void closeFile() throws IOException {
        buffer.clear();
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private void reserveBuffer(int requiredBytes) throws IOException {
        if (buffer.remaining() >= requiredBytes) {
            return;
        }
        flushBuffer();
        int capacity = Math.max(requiredBytes, Math.min(2 * buffer.capacity(), MAX_BUFFER_SIZE_BYTES));
        if (capacity != buffer.capacity()) {
            buffer = ByteBuffer.allocate(capacity);
        }
    }

    private void flushBuffer() throws IOException {
        if (buffer.position() == 0) {
            return;
        }
        // A failed write must leave the buffer as it was, because a reader may continue after the exception.
        openFile().write(getFileSize(), buffer.slice(0, buffer.position()));
        buffer.clear();
    }

    private int getFileSize() {
        return sizeBytes - buffer.position();
    }

    private DiskFile openFile() throws IOException {
        if (file == null) {
            file = files.createFile(LogFiles.getLogName(startPosition));
        }
        return file;
    }
}
