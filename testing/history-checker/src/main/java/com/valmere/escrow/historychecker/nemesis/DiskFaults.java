package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.recorder.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Damages the data directory of a stopped node. */
final class DiskFaults {
    private static final int MAX_TORN_BYTES = 200;

    private DiskFaults() {}

    static void deleteDirectory(Path directory) {
        try {
            for (Path path : listPaths(directory).reversed()) {
                Files.delete(path);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void replaceDirectory(Path source, Path target) {
        deleteDirectory(target);
        try {
            Files.createDirectories(target);
            for (Path path : listPaths(source)) {
                if (!path.equals(source)) {
                    Files.copy(path, target.resolve(source.relativize(path)));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Emulates a rollback below the file system: contents revert, and inodes and {@code raft-marker} stay. */
    static void revertDirectory(Path snapshot, Path target) {
        try {
            for (Path path : listPaths(target).reversed()) {
                if (!Files.exists(snapshot.resolve(target.relativize(path)))) {
                    Files.delete(path);
                }
            }
            for (Path path : listPaths(snapshot)) {
                Path targetPath = target.resolve(snapshot.relativize(path));
                if (Files.isDirectory(path)) {
                    Files.createDirectories(targetPath);
                } else if (!path.endsWith("raft-marker")) {
                    Files.write(targetPath, readFile(path));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Zeroes the last bytes of the Raft log, and returns a description. */
    static String tearLogTail(Path dataDirectory, RandomGenerator random) {
        Path file = listNonzeroFiles(dataDirectory.resolve("raft-log")).getLast();
        byte[] content = readFile(file);
        int endOffset = findEndOffset(content);
        int startOffset = Math.max(0, endOffset - 1 - random.nextInt(MAX_TORN_BYTES));
        Arrays.fill(content, startOffset, endOffset, (byte) 0);
        overwriteFile(file, content);
        return "%s bytes %d to %d".formatted(dataDirectory.relativize(file), startOffset, endOffset);
    }

    /** Flips one bit of a random file, before its preallocated zeros, and returns a description. */
    static String flipBit(Path dataDirectory, RandomGenerator random) {
        List<Path> files = listNonzeroFiles(dataDirectory);
        // Drawing the top-level entry first keeps a directory of many files from taking every fault.
        Path entry = Tasks.pickElement(
                random,
                files.stream()
                        .map(file -> dataDirectory.relativize(file).getName(0))
                        .distinct()
                        .toList());
        Path file = Tasks.pickElement(random, listNonzeroFiles(dataDirectory.resolve(entry)));
        byte[] content = readFile(file);
        int offset = random.nextInt(findEndOffset(content));
        content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        overwriteFile(file, content);
        return "%s byte %d".formatted(dataDirectory.relativize(file), offset);
    }

    private static int findEndOffset(byte[] content) {
        int endOffset = content.length;
        while (endOffset > 0 && content[endOffset - 1] == 0) {
            endOffset--;
        }
        return endOffset;
    }

    private static List<Path> listNonzeroFiles(Path root) {
        return listPaths(root).stream()
                .filter(path -> Files.isRegularFile(path) && findEndOffset(readFile(path)) > 0)
                .toList();
    }

    private static List<Path> listPaths(Path root) {
        if (!Files.exists(root)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.sorted().toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] readFile(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void overwriteFile(Path file, byte[] content) {
        try {
            Files.write(file, content, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
