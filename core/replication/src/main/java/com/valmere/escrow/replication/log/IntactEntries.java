package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.io.IOException;

/** Reads the entries of every valid frame of a Raft log, however damaged it is. Blocking; holds one segment in memory. */
public final class IntactEntries {
    /** Receives entries in index order. Damage shows as a missing index or a different {@code previousTerm}. */
    public interface Visitor {
        void visitEntry(long index, int previousTerm, Entry entry) throws IOException;
    }

    private interface RecordVisitor {
        void visitRecord(LogRecord record) throws IOException;
    }

    private IntactEntries() {}

    /** Visits the log of {@code dataDirectory}, and then, from its own first index, the quarantined one. */
    public static void scanEntries(Disk dataDirectory, Visitor visitor) throws IOException {
        scanLog(dataDirectory.openDirectory(RaftLog.DIRECTORY), visitor);
        scanLog(dataDirectory.openDirectory(RaftLog.QUARANTINE_DIRECTORY), visitor);
    }

    private static void scanLog(Disk directory, Visitor visitor) throws IOException {
        // Element i is the last index that none of the records from i on replaces.
        LongArrayList retainedIndexes = new LongArrayList();
        scanRecords(directory, record -> retainedIndexes.add(record.getPreviousIndex()));
        retainedIndexes.add(Long.MAX_VALUE);
        for (int i = retainedIndexes.size() - 2; i >= 0; i--) {
            retainedIndexes.set(i, Math.min(retainedIndexes.getLong(i), retainedIndexes.getLong(i + 1)));
        }
        LongIterator lastIndexes = retainedIndexes.listIterator(1);
        scanRecords(directory, record -> {
            long count = Math.min(record.getEntriesCount(), lastIndexes.nextLong() - record.getPreviousIndex());
            for (int i = 0; i < count; i++) {
                int previousTerm = i == 0
                        ? record.getPreviousTerm()
                        : record.getEntries(i - 1).getTerm();
                visitor.visitEntry(record.getPreviousIndex() + 1 + i, previousTerm, record.getEntries(i));
            }
        });
    }

    private static void scanRecords(Disk directory, RecordVisitor visitor) throws IOException {
        for (String name : directory.listFiles()) {
            byte[] segment;
            try (DiskFile file = directory.openFile(name)) {
                segment = DiskFiles.readIntactBytes(file, 0, Integer.MAX_VALUE);
            }
            for (int offset = 0; offset < segment.length; ) {
                if (Frames.isValid(segment, offset)) {
                    visitor.visitRecord(LogRecord.parseFrom(Frames.getPayload(segment, offset)));
                    offset += Frames.getFrameSize(segment, offset);
                } else {
                    offset++;
                }
            }
        }
    }
}
