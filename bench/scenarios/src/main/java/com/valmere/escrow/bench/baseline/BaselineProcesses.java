package com.valmere.escrow.bench.baseline;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.admin.process.PortReservation;
import com.valmere.escrow.runtime.NodeId;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The processes, ports and files of one baseline. Closing it, or the JVM's exit, kills the processes. */
final class BaselineProcesses implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final String UNPRIVILEGED_USER = "nobody";

    private final ScratchDirectory directory;
    private final @Nullable Path programDirectory;
    private final PortReservation ports;
    private final List<ProcessHandle> servers = new CopyOnWriteArrayList<>();
    private final Thread shutdownHook = new Thread(this::killServers);

    /** PostgreSQL refuses to run as root. */
    private final boolean dropsPrivileges = "root".equals(System.getProperty("user.name"));

    BaselineProcesses(Path workDirectory, @Nullable Path programDirectory) throws IOException {
        this.programDirectory = programDirectory;
        ports = PortReservation.reservePorts(NodeId.REPLICA_COUNT);
        directory = ScratchDirectory.createIn(workDirectory);
        if (dropsPrivileges) {
            Path path = directory.path();
            Files.setOwner(
                    path,
                    path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(UNPRIVILEGED_USER));
        }
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    static String readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(BaselineProcesses.class.getResourceAsStream(name), name)) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Returns the working directory of every program. */
    Path getDirectory() {
        return directory.path();
    }

    int getPort(int node) {
        return ports.getBasePort() + node - 1;
    }

    List<ProcessHandle> getServers() {
        return List.copyOf(servers);
    }

    void runProgram(String program, String... arguments) throws IOException {
        if (startProcess(program, arguments).onExit().join().exitValue() != 0) {
            throw createFailure(program + " failed");
        }
    }

    void startServer(String program, String... arguments) throws IOException {
        servers.add(startProcess(program, arguments).toHandle());
    }

    /** Polls {@code condition}, and fails if a server stops or the timeout passes first. */
    void waitUntil(String description, BooleanSupplier condition) {
        boolean isReached = Polling.waitUntil(TIMEOUT, () -> {
            if (!servers.stream().allMatch(ProcessHandle::isAlive)) {
                throw createFailure("a server stopped before " + description);
            }
            return condition.getAsBoolean();
        });
        if (!isReached) {
            throw createFailure("timed out waiting until " + description);
        }
    }

    @Override
    public void close() throws IOException {
        try (ports;
                directory) {
            killServers();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private void killServers() {
        List<ProcessHandle> processes = servers.stream()
                .flatMap(server -> Stream.concat(Stream.of(server), server.descendants()))
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        servers.forEach(server -> server.onExit().join());
    }

    private Process startProcess(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (dropsPrivileges) {
            command.addAll(List.of("setpriv", "--reuid=" + UNPRIVILEGED_USER, "--regid=65534", "--clear-groups"));
        }
        command.add(findProgram(program, programDirectory).toString());
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command)
                .directory(directory.path().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
                .start();
    }

    static Path findProgram(String program, @Nullable Path programDirectory) {
        String searchPath = programDirectory != null
                ? programDirectory.toString()
                : System.getenv().getOrDefault("PATH", "");
        return Arrays.stream(searchPath.split(File.pathSeparator, -1))
                .map(entry -> Path.of(entry, program).toAbsolutePath())
                .filter(Files::isExecutable)
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        program + " is not in " + searchPath + ". Install it, and give its directory as --peer-bin."));
    }

    private Path getLogFile() {
        return directory.path().resolve("output.log");
    }

    private CommandException createFailure(String problem) {
        try {
            return new CommandException(problem + ". The database's output:\n" + Files.readString(getLogFile()));
        } catch (IOException e) {
            return new CommandException(problem, e);
        }
    }
}
