package com.valmere.escrow.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads and replaces whole files. Blocking. */
public final class DiskFiles {
    public interface ContentWriter {
        void writeContent(DiskFile file) throws IOException;
    }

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

    /** Returns the first {@code maxSizeBytes} of {@code file}, or all of a shorter one. */
    public static byte[] readPrefix(DiskFile file, int maxSizeBytes) throws IOException {
        byte[] bytes = new byte[(int) Math.min(file.getSize(), maxSizeBytes)];
        file.read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }
}
