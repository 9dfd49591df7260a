package com.valmere.escrow.admin.launch;

import com.valmere.escrow.admin.LockFile;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.node.TrainingStore;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JDK's ahead-of-time cache for node processes: their classes, parsed and linked. All nodes
 * of a machine map one file. It is valid for one JDK and one set of jars, and is created by a {@link TrainingRun} when
 * the first node starts. A node runs without it too, at a higher cost: see journal/store-process-cost.md.
 */
final class AotCache {
    private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
    private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(5);

    /** Without it, every start of a node would wait for a training run that fails again. */
    private static final Duration RETRY_DELAY = Duration.ofHours(1);

    private final List<String> javaCommand;
    private final List<Path> jars;
    private final String fileName;

    /** {@code javaCommand} is the launcher with the options that the cache's users share. */
    AotCache(List<String> javaCommand, List<Path> jars) {
        this.javaCommand = javaCommand;
        this.jars = jars;
        String inputs = jars.stream()
                .map(Path::toFile)
                .map(jar -> jar + " " + jar.length() + " " + jar.lastModified())
                .collect(Collectors.joining("\n", javaCommand + " " + Runtime.version(), ""));
        this.fileName = "node-" + UUID.nameUUIDFromBytes(inputs.getBytes(StandardCharsets.UTF_8)) + ".aot";
    }

    Optional<Path> findFile(List<Path> directories) {
        return directories.stream()
                .map(directory -> directory.resolve(fileName))
                .filter(Files::exists)
                .findFirst();
    }

    /** Returns the cache from one of {@code directories}, and creates it in the first writable one if it is absent. */
    Optional<Path> findOrCreate(List<Path> directories) {
        return findFile(directories)
                .or(() -> directories.stream()
                        .filter(Files::isWritable)
                        .findFirst()
                        .flatMap(this::tryCreate));
    }

    private Optional<Path> tryCreate(Path directory) {
        Path file = directory.resolve(fileName);
        try {
            new LockFile(directory, "aot.lock").runLocked(() -> {
                if (!Files.exists(file)) {
                    requireNoRecentFailure(file);
                    System.err.println("escrow: creating the nodes' ahead-of-time cache, once for this installation");
                    deleteObsoleteFiles(directory);
                    runTraining(file);
                }
            });
            return Optional.of(file);
        } catch (IOException e) {
            LOGGER.warn("starting nodes without an AOT cache: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private static void requireNoRecentFailure(Path file) throws IOException {
        Path failureLog = getFailureLog(file);
        if (Files.exists(failureLog)
                && Files.getLastModifiedTime(failureLog)
                        .toInstant()
                        .plus(RETRY_DELAY)
                        .isAfter(Instant.now())) {
            throw new IOException("a recent training run failed; delete its output, " + failureLog + ", to try again");
        }
    }

    private static Path getFailureLog(Path file) {
        return Path.of(file + ".failed.log");
    }

    private static void deleteObsoleteFiles(Path directory) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "node-*.aot*")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private void runTraining(Path file) throws IOException {
        // The launcher of an earlier training run may have been killed, and that run may still write.
        Path outputFile = Path.of(file + "." + ProcessHandle.current().pid());
        Path logFile = Path.of(file + ".log");
        List<String> command = new ArrayList<>(javaCommand);
        command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", Installation.getClassPath()));
        command.add(TrainingRun.class.getName());
        command.addAll(javaCommand);
        // Method profiles would cost each node 5 MiB, and shorten only its first minute of sales.
        command.add("-XX:-AOTRecordTraining");
        command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:AOTCacheOutput=" + outputFile));
        command.addAll(List.of("-cp", Installation.joinClassPath(jars), TrainingStore.class.getName()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        if (!Polling.waitUntil(TRAINING_TIMEOUT, () -> !process.isAlive()) || process.exitValue() != 0) {
            // The run's process holds the reservation of its descendants' ports.
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            Path failureLog = Files.move(logFile, getFailureLog(file));
            throw new IOException("the training run failed; its output is in " + failureLog);
        }
        // A cache that a power loss had torn would crash every node at its start.
        try (FileChannel channel = FileChannel.open(outputFile)) {
            channel.force(true);
        }
        Files.move(outputFile, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
