package com.valmere.escrow.transport;

import com.valmere.escrow.runtime.Disk;
import com.valmere.escrow.runtime.DiskFile;
import com.valmere.escrow.runtime.UnreadableDataException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A directory of the local file system. */
public final class LocalDisk implements Disk {
    /** The JDK copies a heap buffer through a native one of the same size, which each thread then keeps. */
    private static final int MAX_TRANSFER_SIZE_BYTES = 256 << 10;

    private static final FileTime PROBE_TIME = FileTime.fromMillis(0);

    private final Path directory;
    private final SyncWatchdog watchdog;

    private LocalDisk(Path directory, SyncWatchdog watchdog) {
        this.directory = directory;
        this.watchdog = watchdog;
    }

    public static LocalDisk open(Path directory) throws IOException {
        return open(directory, () -> {});
    }

    /**
     * Opens {@code directory}, and creates it durably if it is absent.
     *
     * @param beforeSync runs on the calling thread before each sync blocks
     */
    public static LocalDisk open(Path directory, Runnable beforeSync) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            LocalDisk parentDisk = open(parent, beforeSync);
            Files.createDirectories(directory);
            parentDisk.syncDirectory();
        }
        return new LocalDisk(directory, new SyncWatchdog(beforeSync));
    }

    /** Returns whether a sync in this directory or a subdirectory has been running for {@code age}. Thread-safe. */
    public boolean hasSyncOlderThan(Duration age) {
        return watchdog.hasSyncOlderThan(age);
    }

    @Override
    public Disk openDirectory(String name) throws IOException {
        // The sync is unconditional: an earlier process may have died between creating the directory and syncing it.
        Path subdirectory = Files.createDirectories(directory.resolve(name));
        syncDirectory();
        return new LocalDisk(subdirectory, watchdog);
    }

    @Override
    public DiskFile openFile(String name) throws IOException {
        Path path = directory.resolve(name);
        try {
            return new LocalFile(path);
        } catch (FileSystemException e) {
            // The JDK has no exception type for EIO. These checks exclude permissions and a read-only file system, and
            // opening the directory fails if the process has no free file descriptor.
            if (!Files.isRegularFile(path) || !Files.isReadable(path) || !Files.isWritable(path)) {
                throw e;
            }
            FileChannel.open(directory).close();
            return reopenFile(path);
        }
    }

    @Override
    public boolean exists(String name) {
        return Files.exists(directory.resolve(name));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.filter(Files::isRegularFile)
                    .map(file -> file.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(directory.resolve(name));
    }

    @Override
    public void move(String name, Disk targetDirectory, String targetName) throws IOException {
        Path target = ((LocalDisk) targetDirectory).directory.resolve(targetName);
        Files.move(directory.resolve(name), target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void syncDirectory() throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            watchdog.syncChannel(channel, true);
        }
    }

    /**
     * Returns the inode number and the birth time, because a file system reuses inode numbers. The device number is
     * left out, because it may change at a reboot.
     */
    @Override
    public String getFileIdentity(String name) throws IOException {
        Path file = directory.resolve(name);
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        boolean hasBirthTime = !attributes.creationTime().equals(attributes.lastModifiedTime()) || recordsBirthTimes();
        return Files.getAttribute(file, "unix:ino") + (hasBirthTime ? "@" + attributes.creationTime() : "");
    }

    /**
     * Earlier releases recorded the inode's change time, which {@code chown} alters. A write sets both times to the same
     * value, so their stamps remain valid.
     */
    @Override
    public String getChangeStamp(String name) throws IOException {
        return getFileIdentity(name) + "@" + Files.getLastModifiedTime(directory.resolve(name));
    }

    /** The first attempt may have failed for lack of a descriptor that has become free since. */
    private DiskFile reopenFile(Path path) throws IOException {
        try {
            return new LocalFile(path);
        } catch (FileSystemException e) {
            FileChannel.open(directory).close();
            return new UnopenableFile(path, e);
        }
    }

    /** Where the file system records no birth time, the JDK returns the modification time in its place. */
    private boolean recordsBirthTimes() throws IOException {
        Path probe = Files.createTempFile(directory, "probe", ".tmp");
        try {
            Files.setLastModifiedTime(probe, PROBE_TIME);
            return !PROBE_TIME.equals(Files.getAttribute(probe, "creationTime"));
        } finally {
            Files.delete(probe);
        }
    }

    /** A file that the device fails to open. Callers handle it like one whose sectors are all unreadable. */
    private record UnopenableFile(Path path, IOException cause) implements DiskFile {
        @Override
        public long getSize() throws IOException {
            return Files.size(path);
        }

        @Override
        public void read(long offset, ByteBuffer destination) throws IOException {
            throw new UnreadableDataException(path.toString(), offset, cause);
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            throw new UnreadableDataException(path.toString(), offset, cause);
        }

        @Override
        public void truncate(long size) throws IOException {
            throw new UnreadableDataException(path.toString(), size, cause);
        }

        @Override
        public void sync() throws IOException {
            throw new UnreadableDataException(path.toString(), 0, cause);
        }

        @Override
        public void close() {}
    }

    private final class LocalFile implements DiskFile {
        private final Path path;
        private final FileChannel channel;

        LocalFile(Path path) throws IOException {
            this.path = path;
            this.channel = FileChannel.open(
                    path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long offset, ByteBuffer destination) throws IOException {
            long position = offset;
            while (destination.hasRemaining()) {
                int sizeBytes = readTransfer(sliceTransfer(destination), position);
                if (sizeBytes < 0) {
                    throw new EOFException(path + " ends before offset " + (position + 1));
                }
                destination.position(destination.position() + sizeBytes);
                position += sizeBytes;
            }
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            long position = offset;
            while (source.hasRemaining()) {
                int sizeBytes = channel.write(sliceTransfer(source), position);
                source.position(source.position() + sizeBytes);
                position += sizeBytes;
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            watchdog.syncChannel(channel, false);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }

        private int readTransfer(ByteBuffer destination, long position) throws IOException {
            try {
                return channel.read(destination, position);
            } catch (IOException e) {
                // The JDK has no exception type for EIO, and its message depends on the locale.
                throw channel.isOpen() ? new UnreadableDataException(path.toString(), position, e) : e;
            }
        }

        private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_SIZE_BYTES));
        }
    }
}
