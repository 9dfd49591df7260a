package com.valmere.escrow.node;

import com.valmere.escrow.transport.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.slf4j.LoggerFactory;

/** Keeps a second process out of a data directory. The operating system releases it when the process dies. */
public final class DataDirectoryLock implements Closeable {
    static final String FILE_NAME = "node.lock";

    private final FileChannel channel;

    /** Creates {@code dataDirectory} if it is absent, and closes it to other users: it may hold gift-card codes. */
    public DataDirectoryLock(Path dataDirectory) throws IOException {
        LocalDisk.open(dataDirectory);
        try {
            Files.setPosixFilePermissions(dataDirectory, PosixFilePermissions.fromString("rwx------"));
        } catch (FileSystemException e) {
            // The root of a mounted volume may belong to another user.
            LoggerFactory.getLogger(DataDirectoryLock.class).warn("cannot set mode 0700 on {}", e.getMessage());
        }
        channel =
                FileChannel.open(dataDirectory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (!tryLock()) {
            channel.close();
            throw new IOException(
                    "data directory " + dataDirectory + " is in use by another process. Stop that node first.");
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
