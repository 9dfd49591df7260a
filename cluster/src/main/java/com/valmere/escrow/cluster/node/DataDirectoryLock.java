package com.valmere.escrow.cluster.node;

import com.valmere.escrow.transport.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a second process out of a data directory. The operating system releases it when the process dies. */
public final class DataDirectoryLock implements Closeable {
    static final String FILE_NAME = "node.lock";

    private final FileChannel channel;

    /** Creates {@code dataDirectory} if it is absent. */
    public DataDirectoryLock(Path dataDirectory) throws IOException {
        LocalDisk.open(dataDirectory);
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
