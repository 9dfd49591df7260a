package com.valmere.escrow.store.log;

import static com.valmere.escrow.protocol.Checksums.computeChecksum;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds an event log from the records of damaged segment files that pass their checksums. Needs no snapshot. Blocking. */
public final class IntactRecords {
    private final LogFiles target;
    private final List<SegmentSummary> segments = new ArrayList<>();
    private ActiveSegment activeSegment;

    private IntactRecords(LogFiles target) {
        this.target = target;
        this.activeSegment = new ActiveSegment(target, 0);
    }

    /** Returns a reader of the copy in the empty {@code targetDirectory}. A segment ends before each missing position. */
    public static LogReader copyRecords(Disk sourceDirectory, Disk targetDirectory) throws IOException {
        IntactRecords copy = new IntactRecords(new LogFiles(targetDirectory, LogSettings.DEFAULT, _ -> {}));
        for (String name : sourceDirectory.listFiles()) {
            if (name.endsWith(LogFiles.LOG_SUFFIX)) {
                try (DiskFile file = sourceDirectory.openFile(name)) {
                    copy.scanSegment(DiskFiles.readAllBytes(file));
                }
            }
        }
        copy.closeSegment();
        return new LogReader(copy.target, copy.segments);
    }

    private void scanSegment(byte[] content) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(content);
        for (int offset = LogFiles.HEADER_SIZE_BYTES; offset + SegmentReader.FRAME_SIZE_BYTES < bytes.limit(); ) {
            int length = bytes.getInt(offset);
            int payloadStart = offset + SegmentReader.FRAME_SIZE_BYTES;
            if (length > 0
                    && length <= bytes.limit() - payloadStart
                    && bytes.getInt(offset + Integer.BYTES) == computeChecksum(content, payloadStart, length)) {
                appendRecord(LogRecord.parseFrom(bytes.slice(payloadStart, length)));
                offset = payloadStart + length;
            } else {
                offset++;
            }
        }
    }

    private void appendRecord(LogRecord record) throws IOException {
        if (record.getPosition() != activeSegment.getEndPosition() + 1 || activeSegment.isFull()) {
            closeSegment();
            activeSegment = new ActiveSegment(target, record.getPosition() - 1);
        }
        activeSegment.appendRecord(record);
    }

    private void closeSegment() throws IOException {
        segments.add(activeSegment.flushSegment());
        activeSegment.closeFile();
    }
}
