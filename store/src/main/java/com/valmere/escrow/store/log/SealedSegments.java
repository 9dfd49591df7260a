package com.valmere.escrow.store.log;

import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.store.wire.LogRecord;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The immutable segments of an {@link EventLog}, oldest first, and the files of expired ones until a snapshot omits them. */
final class SealedSegments {
    private final LogFiles files;
    private final List<SegmentSummary> segments;
    private final List<FilePrefix> expiredFiles = new ArrayList<>();

    /** The number of {@link #expiredFiles} that the last snapshot omits. */
    private int omittedFileCount;

    SealedSegments(LogFiles files, List<SegmentSummary> segments) {
        this.files = files;
        this.segments = new ArrayList<>(segments);
    }

    boolean isEmpty() {
        return segments.isEmpty();
    }

    SegmentSummary getFirst() {
        return segments.getFirst();
    }

    List<SegmentSummary> copySummaries() {
        return new ArrayList<>(segments);
    }

    void addSegment(SegmentSummary segment) {
        segments.add(segment);
    }

    void restartRetention(long retentionTimeMs, long afterPosition, long lastPosition) {
        segments.replaceAll(
                segment -> segment.getEndPosition() > afterPosition && segment.getEndPosition() <= lastPosition
                        ? segment.toBuilder().setSealedAtMs(retentionTimeMs).build()
                        : segment);
    }

    /** Removes and returns the oldest segment. Its files stay until {@link #deleteOmittedFiles}. */
    SegmentSummary expireFirst() {
        SegmentSummary segment = segments.removeFirst();
        expiredFiles.addAll(LogFiles.listFiles(segment));
        return segment;
    }

    void markExpiredFilesOmitted() {
        omittedFileCount = expiredFiles.size();
    }

    void deleteOmittedFiles() throws IOException {
        for (; omittedFileCount > 0; omittedFileCount--) {
            files.deleteFile(expiredFiles.removeFirst().name());
        }
    }

    /** Returns the newest record with {@code sequence} in {@code stream}. */
    @Nullable
    LogRecord findRecord(int stream, long sequence) throws IOException {
        LogRecord record = null;
        for (int i = segments.size() - 1; record == null && i >= 0; i--) {
            record = findSegmentRecord(segments.get(i), stream, sequence);
        }
        return record;
    }

    private @Nullable LogRecord findSegmentRecord(SegmentSummary segment, int stream, long sequence)
            throws IOException {
        int column = Collections.binarySearch(segment.getStreamsList(), stream);
        if (column < 0 || sequence < segment.getMinSequences(column) || sequence > segment.getMaxSequences(column)) {
            return null;
        }
        String indexName = LogFiles.getIndexName(segment.getStartPosition());
        int offset = SegmentIndex.readOffset(files, indexName, segment.getIndexSlotCount(), stream, sequence);
        if (offset == SegmentIndex.ABSENT) {
            return null;
        }
        try (DiskFile file = files.openExistingFile(LogFiles.getLogName(segment.getStartPosition()))) {
            return SegmentReader.readSingleRecord(file, segment.getStartPosition(), offset, segment.getSizeBytes());
        }
    }
}
