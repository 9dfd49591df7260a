package com.valmere.escrow.node.move;

import com.google.protobuf.ByteString;
import com.valmere.escrow.node.wire.BlockRequest;
import com.valmere.escrow.node.wire.FileBlock;
import com.valmere.escrow.node.wire.MoveResponse;
import com.valmere.escrow.protocol.Sha256;
import com.valmere.escrow.transport.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The files of a data directory that a move copies, in blocks. Blocking. A running node may change them meanwhile. */
record DataFiles(Path directory) {
    static final int BLOCK_SIZE_BYTES = 256 << 10;
    static final int RANGE_SIZE_BYTES = 16 * BLOCK_SIZE_BYTES;

    /** A second write within a file system's clock resolution leaves the modification time unchanged. */
    private static final long MIN_STAMP_AGE_MS = 2_000;

    /** These describe the process or the volume, and not the node. */
    private static final Set<String> LOCAL_NAMES = Set.of("node.lock", "lost+found");

    /** Returns the stamp of each file, by its relative path. */
    NavigableMap<String, String> listStamps() throws IOException {
        NavigableMap<String, String> stamps = new TreeMap<>();
        long maxModificationTimeMs = System.currentTimeMillis() - MIN_STAMP_AGE_MS;
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                    @Override
                    public FileVisitResult preVisitDirectory(Path subdirectory, BasicFileAttributes attributes) {
                        return isLocal(subdirectory) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                        if (attributes.isRegularFile() && !isLocal(file)) {
                            stamps.put(
                                    directory.relativize(file).toString(),
                                    attributes.lastModifiedTime().toMillis() > maxModificationTimeMs
                                            ? ""
                                            : attributes.fileKey() + " " + attributes.size() + " "
                                                    + attributes.lastModifiedTime());
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                        if (failure instanceof NoSuchFileException || isLocal(file)) {
                            return FileVisitResult.CONTINUE;
                        }
                        throw failure;
                    }
                });
        return stamps;
    }

    /** Returns the size of the file, and the blocks of the range that differ from the request's digests. */
    MoveResponse.Builder readChangedBlocks(BlockRequest request) throws IOException {
        MoveResponse.Builder response = MoveResponse.newBuilder();
        try (FileChannel file = FileChannel.open(resolvePath(request.getPath()))) {
            response.setFileSize(file.size());
            List<FileBlock> blocks = readRange(file, request.getOffset());
            for (int index = 0; index < blocks.size(); index++) {
                if (index >= request.getDigestsCount()
                        || !request.getDigests(index).equals(computeDigest(blocks.get(index)))) {
                    response.addBlocks(blocks.get(index));
                }
            }
        } catch (NoSuchFileException _) {
            // The node has deleted the file since it was listed.
        }
        return response;
    }

    static List<ByteString> computeDigests(FileChannel file, long offset) throws IOException {
        return readRange(file, offset).stream().map(DataFiles::computeDigest).toList();
    }

    /** Deletes the files that are not in {@code retainedPaths}, and the subdirectories that this leaves empty. */
    void deleteOtherFiles(Set<String> retainedPaths) throws IOException {
        for (String path : listStamps().keySet()) {
            if (!retainedPaths.contains(path)) {
                Path file = resolvePath(path);
                do {
                    Files.delete(file);
                    file = Objects.requireNonNull(file.getParent());
                } while (!file.equals(directory) && isEmptyPlainDirectory(file));
            }
        }
    }

    /** Makes the creation and deletion of every file durable. */
    void syncDirectories() throws IOException {
        Set<Path> directories = new HashSet<>(Set.of(directory));
        for (String path : listStamps().keySet()) {
            Path parent = resolvePath(path).getParent();
            while (parent != null && directories.add(parent)) {
                parent = parent.getParent();
            }
        }
        for (Path subdirectory : directories) {
            LocalDisk.open(subdirectory).syncDirectory();
        }
    }

    Path resolvePath(String path) throws IOException {
        Path file = directory.resolve(path).normalize();
        if (!file.startsWith(directory) || file.equals(directory) || isLocal(file)) {
            throw new IOException("the path " + path + " names no file of a data directory");
        }
        return file;
    }

    private boolean isLocal(Path path) {
        String name = directory.relativize(path).toString();
        return LOCAL_NAMES.contains(name) || MoveMarker.FILE_NAME.matcher(name).matches();
    }

    private static boolean isEmptyPlainDirectory(Path path) throws IOException {
        try (Stream<Path> entries = Files.list(path)) {
            return entries.findAny().isEmpty() && !Files.isSymbolicLink(path);
        }
    }

    private static List<FileBlock> readRange(FileChannel file, long rangeOffset) throws IOException {
        List<FileBlock> blocks = new ArrayList<>();
        ByteBuffer buffer = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
        for (long offset = rangeOffset; offset < rangeOffset + RANGE_SIZE_BYTES; offset += BLOCK_SIZE_BYTES) {
            buffer.clear();
            boolean isAtEnd = false;
            while (buffer.hasRemaining() && !isAtEnd) {
                isAtEnd = file.read(buffer, offset + buffer.position()) < 0;
            }
            if (buffer.position() > 0) {
                blocks.add(FileBlock.newBuilder()
                        .setOffset(offset)
                        .setContent(ByteString.copyFrom(buffer.flip()))
                        .build());
            }
            if (isAtEnd) {
                break;
            }
        }
        return blocks;
    }

    private static ByteString computeDigest(FileBlock block) {
        return ByteString.copyFrom(Sha256.computeDigest(block.getContent().toByteArray()));
    }
}
