package com.valmere.escrow.store.log;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The directory of the event log: file names, file headers and the handling of corruption. Thread-safe. */
public final class LogFiles {
    static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;
    private static final String LOG_SUFFIX = ".log";

    private static final int MAGIC = 0x56455654;
    private static final int FORMAT_VERSION = 1;
    private static final int NAME_DIGIT_COUNT = 19;

    private final Disk directory;
    private final LogSettings settings;
    private final Consumer<CorruptStateException> corruptionListener;

    /** @param corruptionListener called, on any thread, when a {@link LogReader} finds a damaged record */
    public LogFiles(Disk directory, LogSettings settings, Consumer<CorruptStateException> corruptionListener) {
        this.directory = directory;
        this.settings = settings;
        this.corruptionListener = corruptionListener;
    }

    static String getLogName(long startPosition) {
        return formatPosition(startPosition) + LOG_SUFFIX;
    }

    static boolean isLogName(String name) {
        return name.matches("\\d{" + NAME_DIGIT_COUNT + "}" + Pattern.quote(LOG_SUFFIX));
    }

    static long parseStartPosition(String logName) {
        return Long.parseLong(logName, 0, NAME_DIGIT_COUNT, 10);
    }

    static String getIndexName(long startPosition) {
        return formatPosition(startPosition) + ".index";
    }

    /** Returns the files of {@code segment}. It has none until its first record, and an index once it is sealed. */
    static List<FilePrefix> listFiles(SegmentSummary segment) {
        if (segment.getSizeBytes() == 0) {
            return List.of();
        }
        FilePrefix log = new FilePrefix(getLogName(segment.getStartPosition()), segment.getSizeBytes());
        if (segment.getIndexSlotCount() == 0) {
            return List.of(log);
        }
        int indexSizeBytes = SegmentIndex.getFileSize(segment.getIndexSlotCount());
        return List.of(log, new FilePrefix(getIndexName(segment.getStartPosition()), indexSizeBytes));
    }

    static ByteBuffer putHeader(ByteBuffer buffer) {
        return buffer.putInt(MAGIC).putInt(FORMAT_VERSION);
    }

    LogSettings getSettings() {
        return settings;
    }

    DiskFile createFile(String name) throws IOException {
        return directory.openFile(name);
    }

    DiskFile openExistingFile(String name) throws IOException {
        if (!directory.exists(name)) {
            throw new FileNotFoundException("the event log has no file " + name);
        }
        return directory.openFile(name);
    }

    void deleteFile(String name) throws IOException {
        directory.delete(name);
    }

    /** Checks that {@code prefixes} are present, truncates each file to its prefix, and deletes all other files. */
    void retainFiles(List<FilePrefix> prefixes) throws IOException {
        Set<String> names = new HashSet<>();
        for (FilePrefix prefix : prefixes) {
            names.add(prefix.name());
            try (DiskFile file = openExistingFile(prefix.name())) {
                ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE_BYTES);
                file.read(0, header);
                if (header.getInt(0) != MAGIC || header.getInt(Integer.BYTES) != FORMAT_VERSION) {
                    throw new CorruptStateException(
                            prefix.name() + " is not an event log file of version " + FORMAT_VERSION);
                }
                if (file.getSize() < prefix.sizeBytes()) {
                    throw new CorruptStateException(
                            prefix.name() + " is shorter than " + prefix.sizeBytes() + " bytes");
                }
                if (file.getSize() > prefix.sizeBytes()) {
                    file.truncate(prefix.sizeBytes());
                }
            }
        }
        for (String name : directory.listFiles()) {
            if (!names.contains(name)) {
                directory.delete(name);
            }
        }
    }

    /** Like {@link DiskFile#read}, but an unreadable sector counts as corruption, which a peer's snapshot repairs. */
    static void readBytes(DiskFile file, long offset, ByteBuffer destination) throws IOException {
        try {
            file.read(offset, destination);
        } catch (UnreadableDataException e) {
            throw new CorruptStateException(e);
        }
    }

    static CorruptStateException describeCorruption(String name, long offset) {
        return new CorruptStateException(name + " is corrupt at offset " + offset);
    }

    void reportCorruption(CorruptStateException corruption) {
        corruptionListener.accept(corruption);
    }

    private static String formatPosition(long position) {
        String digits = Long.toString(position);
        return "0".repeat(NAME_DIGIT_COUNT - digits.length()) + digits;
    }
}
