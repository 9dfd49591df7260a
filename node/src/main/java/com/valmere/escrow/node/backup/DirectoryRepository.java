package com.valmere.escrow.node.backup;

import com.valmere.escrow.hub.backup.BackupRepository;
import com.valmere.escrow.hub.backup.VerifiedRepository;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Keeps each object in a file. A hard link makes its creation atomic, also on NFS. */
public final class DirectoryRepository implements BackupRepository {
    private static final String TEMPORARY_PREFIX = ".tmp-";

    private final Path root;

    public DirectoryRepository(Path root) {
        this.root = root.toAbsolutePath();
    }

    @Override
    public boolean createIfAbsent(String key, byte[] content) throws IOException {
        Path file = root.resolve(key);
        Path directory = Objects.requireNonNull(file.getParent());
        Path temporaryFile = file.resolveSibling(TEMPORARY_PREFIX + UUID.randomUUID());
        try {
            createDirectory(directory, key);
            try (FileChannel channel =
                    FileChannel.open(temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
                for (ByteBuffer buffer = ByteBuffer.wrap(content); buffer.hasRemaining(); ) {
                    channel.write(buffer);
                }
                channel.force(true);
            }
            boolean isCreated = tryLink(file, temporaryFile);
            Files.delete(temporaryFile);
            syncDirectory(directory);
            return isCreated;
        } catch (IOException e) {
            temporaryFile.toFile().delete();
            throw describeFailure("write", file, e);
        }
    }

    @Override
    public byte @Nullable [] read(String key) throws IOException {
        try {
            return Files.readAllBytes(root.resolve(key));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            throw describeFailure("read", root.resolve(key), e);
        }
    }

    @Override
    public List<String> list(String prefix, String startAfter) throws IOException {
        List<String> keys = new ArrayList<>();
        try {
            addKeys(prefix, startAfter, keys);
        } catch (IOException e) {
            throw describeFailure("list", root.resolve(prefix), e);
        }
        Collections.sort(keys);
        return keys;
    }

    @Override
    public void delete(String key) throws IOException {
        try {
            Files.deleteIfExists(root.resolve(key));
        } catch (IOException e) {
            throw describeFailure("delete", root.resolve(key), e);
        }
    }

    /** Also syncs what it lists: the writer of a file may have died between its link and its sync. */
    private void addKeys(String prefix, String startAfter, List<String> keys) throws IOException {
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(root.resolve(prefix))) {
            for (Path entry : entries) {
                String name = entry.getFileName().toString();
                String key = prefix + name;
                if (name.startsWith(".") || (key.compareTo(startAfter) <= 0 && !startAfter.startsWith(key + "/"))) {
                    continue;
                }
                if (Files.isDirectory(entry)) {
                    addKeys(key + "/", startAfter, keys);
                } else {
                    keys.add(key);
                }
            }
            syncDirectory(root.resolve(prefix));
        } catch (NoSuchFileException _) {
            // No object has this prefix.
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    /** Refuses to fill an empty mount point: only the header may start a repository. */
    private void createDirectory(Path directory, String key) throws IOException {
        if (Files.isDirectory(directory)) {
            return;
        }
        if (!key.equals(VerifiedRepository.HEADER_KEY) && !Files.exists(root.resolve(VerifiedRepository.HEADER_KEY))) {
            throw new IOException(root + " holds no backup repository");
        }
        Path parent = Objects.requireNonNull(directory.getParent());
        createDirectory(parent, key);
        try {
            Files.createDirectory(
                    directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (FileAlreadyExistsException e) {
            if (!Files.isDirectory(directory)) {
                throw e;
            }
        }
        syncDirectory(parent);
    }

    private static boolean tryLink(Path file, Path temporaryFile) throws IOException {
        try {
            Files.createLink(file, temporaryFile);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private static void syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory)) {
            channel.force(true);
        }
    }

    /** The message of a {@link FileSystemException} may be just a path. */
    private static IOException describeFailure(String action, Path path, IOException cause) {
        String reason = cause instanceof FileSystemException failure
                ? Objects.requireNonNullElse(
                        failure.getReason(), failure.getClass().getSimpleName())
                : cause.getMessage();
        return new IOException("cannot " + action + " " + path + ": " + reason, cause);
    }
}
