package com.valmere.escrow.replication.log;

import com.valmere.escrow.replication.wire.Entry;
import com.valmere.escrow.replication.wire.LogRecord;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads what is left of quarantined logs, for a group whose last disk is damaged too. Blocking. */
public final class DamagedLogs {
    private DamagedLogs() {}

    /** Returns, by index, the entries of every valid frame in {@code directories}, which are oldest first. */
    public static NavigableMap<Long, Entry> readIntactEntries(List<Disk> directories) throws IOException {
        NavigableMap<Long, Entry> entries = new TreeMap<>();
        for (Disk directory : directories) {
            for (String name : directory.listFiles()) {
                try (DiskFile file = directory.openFile(name)) {
                    addEntries(DiskFiles.readAllBytes(file), entries);
                }
            }
        }
        return entries;
    }

    private static void addEntries(byte[] segment, NavigableMap<Long, Entry> entries) throws IOException {
        for (int offset = 0; offset < segment.length; ) {
            if (!Frames.isValid(segment, offset)) {
                offset++;
                continue;
            }
            LogRecord record = LogRecord.parseFrom(Frames.getPayload(segment, offset));
            entries.tailMap(record.getPreviousIndex(), false).clear();
            for (int i = 0; i < record.getEntriesCount(); i++) {
                entries.put(record.getPreviousIndex() + 1 + i, record.getEntries(i));
            }
            offset += Frames.getFrameSize(segment, offset);
        }
    }
}
