package com.valmere.escrow.replication.io;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Operations on whole files and directories. */
public final class Directories {
    private Directories() {}

    public static byte[] readAllBytes(DiskFile file) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(file.getSize())];
        file.read(0, ByteBuffer.wrap(bytes));
        return bytes;
    }

    /** Moves every file durably, and replaces files of the same name. */
    public static void moveFiles(Disk source, Disk target) throws IOException {
        for (String name : source.listFiles()) {
            source.move(name, target, name);
        }
        target.syncDirectory();
        source.syncDirectory();
    }

    public static void deleteFiles(Disk directory, Predicate<String> isObsolete) throws IOException {
        for (String name : directory.listFiles()) {
            if (isObsolete.test(name)) {
                directory.delete(name);
            }
        }
    }
}
