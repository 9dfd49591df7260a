package com.valmere.escrow.store.log;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.Outcome;
import com.valmere.escrow.store.wire.SegmentSummary;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** The event log as it was at one moment. Immutable, so a background thread may read it while records are appended. */
public final class LogReader {
    private final LogFiles files;
    private final List<SegmentSummary> segments;

    LogReader(LogFiles files, List<SegmentSummary> segments) {
        this.files = files;
        this.segments = segments;
    }

    public long getEndPosition() {
        return segments.getLast().getEndPosition();
    }

    /**
     * Returns a nonzero hash that distinguishes {@code record} from the one that an old copy of the store wrote at
     * its position. The hubs keep it, so it is a part of the protocol.
     */
    public static int computeFingerprint(LogRecord record) {
        Outcome outcome = record.getOutcome();
        long recordedAtMs = record.hasOutcome() ? outcome.getRecordedAtMs() : record.getRecordedAtMs();
        return Long.hashCode(HashCommon.murmurHash3(outcome.getFingerprint() + recordedAtMs)) | 1;
    }

    /** Returns the fingerprint of the record at {@code position}, or 0 if the log does not hold it. */
    public int readFingerprint(long position) throws IOException {
        int[] fingerprint = {0};
        if (position > segments.getFirst().getStartPosition() && position <= getEndPosition()) {
            scanRecords(position - 1, position, record -> {
                fingerprint[0] = computeFingerprint(record);
                return false;
            });
        }
        return fingerprint[0];
    }

    /** Passes the records in {@code (afterPosition, lastPosition]} to {@code visitor}, until it returns false. */
    public void scanRecords(long afterPosition, long lastPosition, Predicate<LogRecord> visitor) throws IOException {
        long startPosition = segments.getFirst().getStartPosition();
        if (afterPosition < startPosition || lastPosition > getEndPosition()) {
            throw new IOException("the event log holds positions (" + startPosition + ", " + getEndPosition()
                    + "], not (" + afterPosition + ", " + lastPosition + "]");
        }
        for (SegmentSummary segment : segments) {
            long after = Math.max(afterPosition, segment.getStartPosition());
            long last = Math.min(lastPosition, segment.getEndPosition());
            if (after < last && !scanSegment(segment, after, last, visitor)) {
                return;
            }
        }
    }

    private boolean scanSegment(
            SegmentSummary segment, long afterPosition, long lastPosition, Predicate<LogRecord> visitor)
            throws IOException {
        int firstRecord = (int) (afterPosition - segment.getStartPosition());
        int offset = segment.getRecordOffsets(firstRecord / ActiveSegment.OFFSET_INTERVAL);
        try (SegmentReader reader =
                SegmentReader.openScan(files, segment.getStartPosition(), offset, segment.getSizeBytes())) {
            for (int i = 0; i < firstRecord % ActiveSegment.OFFSET_INTERVAL; i++) {
                reader.skipRecord();
            }
            for (long position = afterPosition; position < lastPosition; position++) {
                if (!visitor.test(reader.readRecord())) {
                    return false;
                }
            }
        } catch (CorruptStateException e) {
            files.reportCorruption(e);
            throw e;
        }
        return true;
    }
}
