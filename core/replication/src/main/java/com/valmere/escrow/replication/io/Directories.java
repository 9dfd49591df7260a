package com.valmere.escrow.replication.io;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.util.function.Predicate;

/** Operations on all files of a directory. */
public final class Directories {
    private Directories() {}

    /** Moves every file durably, and replaces files of the same name. */
    public static void moveFiles(Disk source, Disk target) throws IOException {
        for (String name : source.listFiles()) {
            source.move(name, target, name);
        }
        target.syncDirectory();
        source.syncDirectory();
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
