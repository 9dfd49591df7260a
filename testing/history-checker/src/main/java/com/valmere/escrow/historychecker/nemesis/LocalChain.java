package com.valmere.escrow.historychecker.nemesis;

import com.valmere.escrow.historychecker.history.Event.Kind;
import com.valmere.escrow.historychecker.history.HistoryFile;
import com.valmere.escrow.historychecker.history.Json;
import com.valmere.escrow.historychecker.recorder.Deployment;
import com.valmere.escrow.historychecker.recorder.Deployment.Node;
import com.valmere.escrow.historychecker.recorder.Tasks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A chain on loopback that this process creates, and controls through the launcher and signals. Thread-safe. */
public final class LocalChain implements AutoCloseable {
    /** The exit code and the output of a command. */
    public record CommandResult(int exitCode, String output) {
        public void appendTo(HistoryFile history, Kind kind, String subject) {
            history.appendInterval(
                    kind,
                    history.getTimeUs(),
                    0,
                    subject,
                    exitCode == 0 ? 200 : 0,
                    Json.createObject().put("output", output));
        }
    }

    private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);

    private final AtomicInteger copyCount = new AtomicInteger();
    private final Path launcher;
    private final Path directory;
    private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();
    private final Map<String, Path> dataDirectories = new ConcurrentHashMap<>();

    public LocalChain(Path launcher, Path directory) {
        if (Files.exists(directory)) {
            throw new IllegalArgumentException("the chain directory " + directory + " exists already");
        }
        this.launcher = launcher;
        this.directory = directory;
    }

    public Deployment startChain(int storeCount, int shardCount, int basePort, int supplierPort) {
        runClusterCommand(
                "up --store-proxies --wan-rtt-ms 10 --stores %d --shards %d --base-port %d --supplier-url http://127.0.0.1:%d/charges"
                        .formatted(storeCount, shardCount, basePort, supplierPort));
        JsonNode status = readStatus();
        Deployment deployment = Deployment.parseStatus(status);
        trackProcesses(status, deployment.nodes());
        return new Deployment(
                deployment.nodes(),
                deployment.listStores().stream().collect(Collectors.toMap(store -> store, this::addDeskToken)));
    }

    private String addDeskToken(int store) {
        CommandResult result =
                runEscrow("credentials add-token --store " + store + " --scopes read,points,gift_cards desk");
        if (result.exitCode() != 0) {
            throw new IllegalStateException("escrow credentials add-token failed: " + result);
        }
        // The messages on standard error are sentences.
        return result.output()
                .lines()
                .filter(line -> line.matches("\\S{20,}"))
                .findFirst()
                .orElseThrow();
    }

    void startNodes(List<Node> nodes) {
        runClusterCommand(
                "start " + String.join(" ", nodes.stream().map(Node::id).toList()));
        trackNodes(nodes);
    }

    /** Finds the processes of nodes that a command has started. */
    void trackNodes(List<Node> nodes) {
        trackProcesses(readStatus(), nodes);
    }

    void killNodes(List<Node> nodes) {
        nodes.forEach(node -> findProcess(node).ifPresent(ProcessHandle::destroyForcibly));
        if (!Tasks.waitUntil(COMMAND_TIMEOUT, () -> nodes.stream().noneMatch(this::isRunning))) {
            throw new IllegalStateException("SIGKILL did not end " + nodes);
        }
    }

    void sendSignal(String signal, Node node) {
        findProcess(node)
                .ifPresent(process -> runProcess(List.of("sh", "-c", "kill -s " + signal + " " + process.pid())));
    }

    boolean isRunning(Node node) {
        return findProcess(node).isPresent();
    }

    String readUrl(Node node) {
        return Deployment.parseStatus(readStatus()).nodes().stream()
                .filter(current -> current.id().equals(node.id()))
                .findFirst()
                .orElseThrow()
                .url();
    }

    /** Returns the process to which {@code node} is moving. */
    Optional<ProcessHandle> findStandby(Node node) {
        String configFile =
                directory.resolve("nodes", node.id() + ".standby", "node.json").toString();
        return ProcessHandle.allProcesses()
                .filter(process -> readCommandLine(process).contains(configFile))
                .findFirst();
    }

    /** The JDK cuts a command line off after 4,096 bytes. */
    private static String readCommandLine(ProcessHandle process) {
        try {
            return Files.readString(
                    Path.of("/proc", Long.toString(process.pid()), "cmdline"), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return "";
        }
    }

    Path getDataDirectory(Node node) {
        return Objects.requireNonNull(dataDirectories.get(node.id()));
    }

    Path getBackupDirectory(Node node) {
        return directory.resolve("backups").resolve(node.id());
    }

    /** Copies the data directory of a stopped or paused node, and returns the new copy. */
    Path copyDataDirectory(Node node) {
        Path copy = directory
                .resolve("copies")
                .resolve(Integer.toString(copyCount.incrementAndGet()))
                .resolve(node.id());
        DiskFaults.replaceDirectory(getDataDirectory(node), copy);
        return copy;
    }

    /** Returns a copy of each node's data directory, taken while all are paused, as by a virtual machine snapshot. */
    List<Path> takeSnapshots(List<Node> nodes) {
        nodes.forEach(node -> sendSignal("STOP", node));
        List<Path> copies = nodes.stream().map(this::copyDataDirectory).toList();
        nodes.forEach(node -> sendSignal("CONT", node));
        return copies;
    }

    void destroyNodes(List<Node> nodes) {
        killNodes(nodes);
        nodes.forEach(node -> DiskFaults.deleteDirectory(getDataDirectory(node)));
    }

    /** The checker verifies the effect of uncertain operations itself, from the tills' history. */
    public CommandResult runAudit() {
        return runEscrow("audit --accept-uncertain");
    }

    /** Runs {@code escrow cluster} with the space-separated arguments, and throws if it fails. */
    String runClusterCommand(String arguments) {
        CommandResult result = runEscrow("cluster " + arguments);
        if (result.exitCode() != 0) {
            throw new IllegalStateException("escrow cluster " + arguments + " failed: " + result);
        }
        return result.output();
    }

    /** A zombie process counts as alive, but has no command. */
    private Optional<ProcessHandle> findProcess(Node node) {
        return Optional.ofNullable(processes.get(node.id()))
                .filter(process -> process.isAlive() && process.info().command().isPresent());
    }

    private JsonNode readStatus() {
        String output = runClusterCommand("status --json");
        return Json.MAPPER.readTree(output.substring(output.indexOf('{')));
    }

    private void trackProcesses(JsonNode status, List<Node> nodes) {
        for (JsonNode entry : Json.getList(status, "nodes")) {
            String id = Json.getText(entry, "id");
            dataDirectories.put(id, Path.of(Json.getText(entry, "data_directory")));
            if (entry.hasNonNull("pid")
                    && nodes.stream().anyMatch(node -> node.id().equals(id))) {
                ProcessHandle.of(Json.getLong(entry, "pid")).ifPresent(process -> processes.put(id, process));
            }
        }
    }

    CommandResult runEscrow(String arguments) {
        return runEscrow(arguments, List.of());
    }

    /** Runs {@code escrow} with the space-separated arguments, and one {@code --from} for each source directory. */
    CommandResult runEscrow(String arguments, List<Path> sourceDirectories) {
        return runProcess(buildCommand(arguments, sourceDirectories));
    }

    /** Runs {@code escrow} with the space-separated arguments, and passes its process to {@code interruption} meanwhile. */
    CommandResult runInterruptedEscrow(String arguments, Consumer<Process> interruption) {
        return runProcess(buildCommand(arguments, List.of()), interruption);
    }

    private List<String> buildCommand(String arguments, List<Path> sourceDirectories) {
        List<String> command = new ArrayList<>(List.of(launcher.toString()));
        command.addAll(List.of(arguments.split(" ", -1)));
        command.addAll(List.of("--dir", directory.toString()));
        sourceDirectories.forEach(source -> command.add("--from=" + source));
        return command;
    }

    private static CommandResult runProcess(List<String> command) {
        return runProcess(command, _ -> {});
    }

    private static CommandResult runProcess(List<String> command, Consumer<Process> interruption) {
        try {
            // A pipe would stay open for as long as a node that inherited it.
            Path outputFile = Files.createTempFile("check-history", ".out");
            try {
                var builder =
                        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
                builder.environment().putIfAbsent("ESCROW_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
                // A fault signals a node's process, and must reach no other node.
                builder.environment().put("ESCROW_HUB_PROCESSES", "separate");
                Process process = builder.start();
                interruption.accept(process);
                if (!Tasks.waitUntil(COMMAND_TIMEOUT, () -> !process.isAlive())) {
                    process.destroyForcibly();
                    throw new IllegalStateException(command + " did not end within " + COMMAND_TIMEOUT);
                }
                return new CommandResult(process.exitValue(), Files.readString(outputFile));
            } finally {
                Files.delete(outputFile);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stops every process, and keeps the data and the logs. */
    @Override
    public void close() {
        processes.values().forEach(ProcessHandle::destroyForcibly);
        runEscrow("cluster down");
    }

    /** Deletes the files of a stopped chain. */
    public void deleteFiles() {
        DiskFaults.deleteDirectory(directory);
    }
}
