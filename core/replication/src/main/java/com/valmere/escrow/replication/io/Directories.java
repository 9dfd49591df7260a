package com.valmere.escrow.replication.io;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Operations on all files of a directory. */
public final class Directories {
    private static final int COPY_BUFFER_SIZE_BYTES = 256 << 10;

    private Directories() {}

    /** Moves every file durably, and replaces files of the same name. */
    public static void moveFiles(Disk source, Disk target) throws IOException {
        for (String name : source.listFiles()) {
            source.move(name, target, name);
        }
        target.syncDirectory();
        source.syncDirectory();
    }

    /** Copies every file, with zeros for its unreadable pages. The copies are not durable. */
    public static void copyFiles(Disk source, Disk target) throws IOException {
        for (String name : source.listFiles()) {
            try (DiskFile input = source.openFile(name);
                    DiskFile output = target.openFile(name)) {
                for (long offset = 0; offset < input.getSize(); offset += COPY_BUFFER_SIZE_BYTES) {
                    output.write(
                            offset, ByteBuffer.wrap(DiskFiles.readIntactBytes(input, offset, COPY_BUFFER_SIZE_BYTES)));
                }
            }
        }
    }

    /** Durably deletes the files of the subdirectory {@code name}, and then the subdirectory. */
    public static void deleteDirectory(Disk parent, String name) throws IOException {
        Disk directory = parent.openDirectory(name);
        deleteFiles(directory, _ -> true);
        directory.syncDirectory();
        parent.delete(name);
    }

    public static void deleteEmptyFiles(Disk directory) throws IOException {
        for (String name : directory.listFiles()) {
            try (DiskFile file = directory.openFile(name)) {
                if (file.getSize() == 0) {
                    directory.delete(name);
                }
            }
        }
    }

    public static void deleteFiles(Disk directory, Predicate<String> isObsolete) throws IOException {
        for (String name : directory.listFiles()) {
            if (isObsolete.test(name)) {
                directory.delete(name);
            }
        }
    }
}
