package com.valmere.escrow.store.log;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds an event log from the records of damaged segment files that pass their checksums. Needs no snapshot. Blocking. */
public final class IntactRecords {
    private final LogFiles target;
    private final List<SegmentSummary> segments = new ArrayList<>();
    private ActiveSegment activeSegment;

    private IntactRecords(LogFiles target, long startPosition) {
        this.target = target;
        this.activeSegment = new ActiveSegment(target, startPosition);
    }

    /**
     * Copies each record that either directory holds to the empty {@code target}, and returns its reader. The log starts
     * where the first file does, and a segment ends before each missing position.
     */
    public static LogReader mergeRecords(Disk firstDirectory, Disk secondDirectory, LogFiles target)
            throws IOException {
        List<String> names = Stream.concat(firstDirectory.listFiles().stream(), secondDirectory.listFiles().stream())
                .filter(LogFiles::isLogName)
                .distinct()
                .sorted()
                .toList();
        IntactRecords merged =
                new IntactRecords(target, names.isEmpty() ? 0 : LogFiles.parseStartPosition(names.getFirst()));
        for (String name : names) {
            try (RecordScanner first = new RecordScanner(firstDirectory, name);
                    RecordScanner second = new RecordScanner(secondDirectory, name)) {
                merged.mergeSegment(first, second);
            }
        }
        merged.closeSegment();
        return new LogReader(target, merged.segments);
    }

    private void mergeSegment(RecordScanner firstScanner, RecordScanner secondScanner) throws IOException {
        LogRecord first = firstScanner.readNext();
        for (LogRecord second = secondScanner.readNext(); second != null; second = secondScanner.readNext()) {
            for (; first != null && first.getPosition() <= second.getPosition(); first = firstScanner.readNext()) {
                appendIfNew(first);
            }
            appendIfNew(second);
        }
        for (; first != null; first = firstScanner.readNext()) {
            appendIfNew(first);
        }
    }

    private void appendIfNew(LogRecord record) throws IOException {
        if (record.getPosition() <= activeSegment.getEndPosition()) {
            return;
        }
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
