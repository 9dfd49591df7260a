package com.valmere.escrow.store.log;

import com.valmere.escrow.replication.CorruptStateException;
import com.valmere.escrow.replication.Snapshot.FilePrefix;
import com.valmere.escrow.replication.StateFileVerifier;
import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import com.valmere.escrow.store.wire.SegmentSummary;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** The directory of the event log: file names, file headers and the handling of corruption. Thread-safe. */
public final class LogFiles implements StateFileVerifier {
    static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;
    private static final String LOG_SUFFIX = ".log";

    private static final int MAGIC = 0x56455654;
    private static final int FORMAT_VERSION = 1;
    private static final int NAME_DIGIT_COUNT = 19;

    private final Disk directory;
    private final LogSettings settings;
    private final Consumer<CorruptStateException> corruptionListener;

    /** The absence of one of these files is damage. Any other has been deleted after its {@link LogReader} was created. */
    private final Set<String> expectedNames = ConcurrentHashMap.newKeySet();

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

    @Override
    public void verifyFile(String name, DiskFile file, long startOffset, long endOffset) throws IOException {
        verifyHeader(name, file);
        int firstOffset = Math.toIntExact(Math.max(startOffset, HEADER_SIZE_BYTES));
        if (isLogName(name)) {
            SegmentReader.verifyRecords(file, parseStartPosition(name), firstOffset, Math.toIntExact(endOffset));
        } else {
            SegmentIndex.verifyPages(file, name, firstOffset, Math.toIntExact(endOffset));
        }
    }

    LogSettings getSettings() {
        return settings;
    }

    DiskFile createFile(String name) throws IOException {
        expectedNames.add(name);
        return directory.openFile(name);
    }

    DiskFile openExistingFile(String name) throws IOException {
        if (!directory.exists(name)) {
            String message = "the event log has no file " + name;
            if (expectedNames.contains(name)) {
                throw new CorruptStateException(message);
            }
            throw new FileNotFoundException(message);
        }
        return directory.openFile(name);
    }

    void deleteFile(String name) throws IOException {
        expectedNames.remove(name);
        directory.delete(name);
    }

    /** Checks that {@code prefixes} are present, truncates each file to its prefix, and deletes all other files. */
    void retainFiles(List<FilePrefix> prefixes) throws IOException {
        expectedNames.clear();
        for (FilePrefix prefix : prefixes) {
            expectedNames.add(prefix.name());
            try (DiskFile file = openExistingFile(prefix.name())) {
                verifyHeader(prefix.name(), file);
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
            if (!expectedNames.contains(name)) {
                directory.delete(name);
            }
        }
    }

    /** Like {@link DiskFile#read}, but an unreadable sector or a truncation counts as corruption, which a peer's snapshot repairs. */
    static void readBytes(DiskFile file, long offset, ByteBuffer destination) throws IOException {
        try {
            file.read(offset, destination);
        } catch (UnreadableDataException e) {
            throw new CorruptStateException(e);
        } catch (EOFException e) {
            throw new CorruptStateException("an event log file is truncated: " + e.getMessage(), e);
        }
    }

    static CorruptStateException describeCorruption(String name, long offset) {
        return new CorruptStateException(name + " is corrupt at offset " + offset);
    }

    void reportCorruption(CorruptStateException corruption) {
        corruptionListener.accept(corruption);
    }

    private static void verifyHeader(String name, DiskFile file) throws IOException {
        ByteBuffer header = ByteBuffer.allocate(HEADER_SIZE_BYTES);
        readBytes(file, 0, header);
        if (header.getInt(0) != MAGIC || header.getInt(Integer.BYTES) != FORMAT_VERSION) {
            throw new CorruptStateException(name + " is not an event log file of version " + FORMAT_VERSION);
        }
    }

    private static String formatPosition(long position) {
        String digits = Long.toString(position);
        return "0".repeat(NAME_DIGIT_COUNT - digits.length()) + digits;
    }
}
