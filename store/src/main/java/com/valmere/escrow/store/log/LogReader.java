package com.valmere.escrow.store.log;

import com.valmere.escrow.protocol.RecordedOperation;
import com.valmere.escrow.protocol.wire.EventStamp;
import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The event log as it was at one moment. Immutable, so a background thread may read it while records are appended. */
public final class LogReader {
    private final LogFiles files;
    private final List<SegmentSummary> segments;

    LogReader(LogFiles files, List<SegmentSummary> segments) {
        this.files = files;
        this.segments = segments;
    }

    public List<SegmentSummary> getSegments() {
        return segments;
    }

    public long getEndPosition() {
        return segments.getLast().getEndPosition();
    }

    /** Returns the position that the first record follows. */
    public long getStartPosition() {
        return segments.getFirst().getStartPosition();
    }

    /** Returns the first segment that has a record after {@code position}. */
    public Optional<SegmentSummary> findSegmentAfter(long position) {
        return segments.stream()
                .filter(segment -> segment.getEndPosition() > Math.max(position, segment.getStartPosition()))
                .findFirst();
    }

    /** Returns the position of the last record at or before {@code position}, or 0. */
    public long findPositionAtOrBefore(long position) {
        return segments.stream()
                .filter(segment -> segment.getStartPosition() < Math.min(position, segment.getEndPosition()))
                .mapToLong(segment -> Math.min(position, segment.getEndPosition()))
                .reduce(0, Math::max);
    }

    /**
     * Returns what distinguishes {@code record} from the one that an old copy of the store wrote at its position. The
     * fingerprint is never 0. The hubs keep it, so it is a part of the protocol.
     */
    public static EventStamp createStamp(LogRecord record) {
        return EventStamp.newBuilder()
                .setPosition(record.getPosition())
                .setFingerprint((int) getHash(record))
                .setChainHash(record.getChainHash())
                .setRecordedAtMs(getRecordedAtMs(record))
                .build();
    }

    /** Returns the hash of the log through {@code record} or, below format version 4, of that record alone. */
    public static long getHash(LogRecord record) {
        if (record.getChainHash() != 0) {
            return record.getChainHash();
        }
        long hash = HashCommon.murmurHash3(record.getOutcome().getFingerprint() + getRecordedAtMs(record));
        return Integer.toUnsignedLong(Long.hashCode(hash) | 1);
    }

    private static long getRecordedAtMs(LogRecord record) {
        return record.hasOutcome() ? record.getOutcome().getRecordedAtMs() : record.getRecordedAtMs();
    }

    /** Returns the stamp of the record at {@code position}, if the log holds it. */
    public Optional<EventStamp> readStamp(long position) throws IOException {
        return readRecord(position).map(LogReader::createStamp);
    }

    /** Returns 0 if the log has no record at {@code position}, or one of a format version below 4. */
    public long readChainHash(long position) throws IOException {
        return readRecord(position).map(LogRecord::getChainHash).orElse(0L);
    }

    public Optional<LogRecord> readRecord(long position) throws IOException {
        List<LogRecord> records = new ArrayList<>();
        if (position > getStartPosition() && position <= getEndPosition()) {
            scanRecords(position - 1, position, records::add);
        }
        return records.stream().findAny();
    }

    /** Returns the first {@code limit} accepted operations in {@code (afterPosition, lastPosition]}. */
    public List<RecordedOperation> readOperations(long afterPosition, long lastPosition, int limit) throws IOException {
        List<RecordedOperation> operations = new ArrayList<>();
        scanRecords(afterPosition, lastPosition, record -> {
            RequestCodec.decodeAccepted(record).ifPresent(operations::add);
            return operations.size() < limit;
        });
        return operations;
    }

    /** Returns a text that identifies this log by its last record, for {@code RestartPoint.salvaged_log_ids}. */
    public String readLogId() throws IOException {
        return getEndPosition() + "-"
                + Integer.toHexString(readStamp(getEndPosition())
                        .map(EventStamp::getFingerprint)
                        .orElse(0));
    }

    public void forEachRecord(Consumer<LogRecord> visitor) throws IOException {
        scanRecords(getStartPosition(), getEndPosition(), record -> {
            visitor.accept(record);
            return true;
        });
    }

    /** Passes the records in {@code (afterPosition, lastPosition]} to {@code visitor}, until it returns false. */
    public void scanRecords(long afterPosition, long lastPosition, Predicate<LogRecord> visitor) throws IOException {
        long startPosition = getStartPosition();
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
