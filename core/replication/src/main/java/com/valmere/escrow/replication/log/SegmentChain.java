package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of records in consecutively numbered {@link Segment}s. A record's location is its segment's
 * number and its offset. Confined to the event loop; segments are created and deleted in the background.
 */
final class SegmentChain implements Closeable {
    /** Segments grow from this size, so that a new node writes few zeros. */
    private static final int FIRST_SEGMENT_SIZE_BYTES = 1 << 10;

    private static final int GROWTH_FACTOR = 16;

    private final Disk directory;
    private final List<Segment> segments = new ArrayList<>();
    private @Nullable Segment spare;
    private int firstNeededNumber;
    private boolean isMaintenanceRunning;

    SegmentChain(Disk directory) {
        this.directory = directory;
    }

    /** Visits every record with its location. Returns whether the last one is in the file that it was written to. */
    boolean recoverRecords(ObjLongConsumer<LogRecord> visitor) throws IOException {
        boolean[] isOriginalFile = {false};
        for (String name : directory.listFiles()) {
            if (name.matches("[01]\\d{9}\\" + Segment.SUFFIX)) {
                recoverSegment(Integer.parseInt(name, 0, 10, 10), (segment, offset, record) -> {
                    isOriginalFile[0] = record.getFileIdentity() == segment.getFileIdentity();
                    visitor.accept(record, toLocation(segment.getNumber(), offset));
                });
            }
        }
        if (segments.isEmpty()) {
            segments.add(Segment.create(directory, 1, FIRST_SEGMENT_SIZE_BYTES));
        } else if (segments.getLast().isSealed()) {
            throw new CorruptLogException("log segment " + Segment.formatName(getNextNumber()) + " is missing");
        }
        // A crash of the process may have left the last segment's name unsynced.
        directory.syncDirectory();
        return isOriginalFile[0];
    }

    /** Returns the write of the next record. It must be complete before another one is prepared. */
    RecordWrite prepareRecord(LogRecord.Builder builder) throws IOException {
        Segment active = segments.getLast();
        LogRecord record = builder.setFileIdentity(active.getFileIdentity()).build();
        // Without a preallocated segment the file grows, which is slower but never waits.
        boolean isFinal = spare != null
                && active.getUsedBytes() + 2L * record.getSerializedSize() >= active.getPreallocatedBytes();
        RecordWrite write = active.prepareRecord(record, isFinal);
        if (isFinal) {
            segments.add(spare);
            spare = null;
        }
        return write;
    }

    LogRecord readRecord(long location) throws IOException {
        int segmentIndex = getSegmentNumber(location) - segments.getFirst().getNumber();
        return segments.get(segmentIndex).readRecord((int) location);
    }

    /** Allows the deletion of the segments before the one that holds {@code location}. */
    void releaseBefore(long location) {
        firstNeededNumber = getSegmentNumber(location);
    }

    /** Starts to preallocate the next segment or to delete the oldest one, if either is due. */
    void runMaintenance(EventLoop loop, int maxSegmentSizeBytes) {
        if (isMaintenanceRunning) {
            return;
        }
        Segment active = segments.getLast();
        if (spare == null && active.getUsedBytes() >= active.getPreallocatedBytes() / 2) {
            int number = getNextNumber();
            int sizeBytes = Math.min(GROWTH_FACTOR * active.getPreallocatedBytes(), maxSegmentSizeBytes);
            runInBackground(loop, () -> Segment.create(directory, number, sizeBytes), created -> spare = created);
        } else if (segments.getFirst().getNumber() < firstNeededNumber) {
            Segment oldest = segments.removeFirst();
            runInBackground(loop, () -> deleteSegment(oldest), _ -> runMaintenance(loop, maxSegmentSizeBytes));
        }
    }

    void createSpareSegment(int sizeBytes) throws IOException {
        if (spare == null) {
            spare = Segment.create(directory, getNextNumber(), sizeBytes);
        }
    }

    boolean isMaintenanceRunning() {
        return isMaintenanceRunning;
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : segments) {
            segment.close();
        }
        if (spare != null) {
            spare.close();
        }
    }

    private void recoverSegment(int number, Segment.RecordVisitor visitor) throws IOException {
        if (!segments.isEmpty() && number != getNextNumber()) {
            throw new CorruptLogException("log segment " + Segment.formatName(getNextNumber()) + " is missing");
        }
        boolean isSpare = !segments.isEmpty() && !segments.getLast().isSealed();
        Segment segment = new Segment(directory, number);
        if (isSpare) {
            spare = segment;
        } else {
            segments.add(segment);
        }
        segment.recoverRecords(visitor);
        if (isSpare && !segment.isEmpty()) {
            throw new CorruptLogException("log segment " + Segment.formatName(number - 1) + " has lost its end");
        }
    }

    /** Syncs each deletion, so that a power loss cannot leave a gap in the numbers. */
    private Segment deleteSegment(Segment segment) throws IOException {
        segment.close();
        directory.delete(Segment.formatName(segment.getNumber()));
        directory.syncDirectory();
        return segment;
    }

    private void runInBackground(EventLoop loop, Callable<Segment> task, Consumer<Segment> onSuccess) {
        isMaintenanceRunning = true;
        loop.runInBackground(task).whenComplete((segment, failure) -> {
            if (failure != null) {
                loop.halt("cannot create or delete a log segment", failure);
                return;
            }
            isMaintenanceRunning = false;
            onSuccess.accept(segment);
        });
    }

    private int getNextNumber() {
        return segments.getLast().getNumber() + 1;
    }

    static long toLocation(int segmentNumber, int offset) {
        return (long) segmentNumber << Integer.SIZE | offset;
    }

    private static int getSegmentNumber(long location) {
        return (int) (location >>> Integer.SIZE);
    }
}
