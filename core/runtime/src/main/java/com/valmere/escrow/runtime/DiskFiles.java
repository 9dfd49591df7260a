package com.valmere.escrow.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Reads and replaces whole files. Blocking. */
public final class DiskFiles {
    public interface ContentWriter {
        void writeContent(DiskFile file) throws IOException;
    }

    /** Linux fails a buffered read for a whole page. */
    public static final int PAGE_SIZE_BYTES = 4 << 10;

    private DiskFiles() {}

    /** Creates or replaces {@code name} atomically and durably. A crash may leave {@code temporaryName} behind. */
    public static void replaceFile(Disk directory, String name, String temporaryName, ContentWriter writer)
            throws IOException {
        directory.delete(temporaryName);
        try (DiskFile file = directory.openFile(temporaryName)) {
            writer.writeContent(file);
            file.sync();
        }
        directory.move(temporaryName, directory, name);
        directory.syncDirectory();
    }

    public static byte[] readAllBytes(DiskFile file) throws IOException {
        return readPrefix(file, Math.toIntExact(file.getSize()));
    }

    /** Returns at most {@code maxSizeBytes} from {@code offset} on. An unreadable page becomes zeros, which fail the content's checksums. */
    public static byte[] readIntactBytes(DiskFile file, long offset, int maxSizeBytes) throws IOException {
        byte[] bytes = new byte[(int) Math.min(file.getSize() - offset, maxSizeBytes)];
        for (int start = 0; start < bytes.length; ) {
            int end = (int) Math.min(bytes.length, start + PAGE_SIZE_BYTES - (offset + start) % PAGE_SIZE_BYTES);
            try {
                file.read(offset + start, ByteBuffer.wrap(bytes, start, end - start));
            } catch (UnreadableDataException _) {
                Arrays.fill(bytes, start, end, (byte) 0);
            }
            start = end;
        }
        return bytes;
    }

    /** Returns the first {@code maxSizeBytes} of {@code file}, or all of a shorter one. */
    public static byte[] readPrefix(DiskFile file, int maxSizeBytes) throws IOException {
        byte[] bytes = new byte[(int) Math.min(file.getSize(), maxSizeBytes)];
        file.read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
