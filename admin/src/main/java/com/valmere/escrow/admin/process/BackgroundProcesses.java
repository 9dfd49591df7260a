package com.valmere.escrow.admin.process;

import com.valmere.escrow.admin.CommandException;
import com.valmere.escrow.admin.ParallelTasks;
import com.valmere.escrow.admin.Polling;
import com.valmere.escrow.transport.Address;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Starts and stops processes that outlive the command. Callers that start processes hold a {@code LockFile}. */
public final class BackgroundProcesses {
    /** A JVM's start is bound by the CPU. More at once would only delay the heartbeats of the nodes that run. */
    private static final int CONCURRENT_START_COUNT =
            Math.max(3, Runtime.getRuntime().availableProcessors());

    /** A process that was just killed holds its ports until its last thread has ended. */
    private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);

    private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

    /** A hub node writes a snapshot before it exits. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(45);

    private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);
    private static final int LOG_EXCERPT_LINE_COUNT = 15;

    private BackgroundProcesses() {}

    /** Starts those of {@code specs} that do not run, in order, and returns once they accept connections. */
    public static void startAll(List<ProcessSpec> specs) {
        ProcessTable table = ProcessTable.scanProcesses();
        List<ProcessSpec> stoppedSpecs =
                specs.stream().filter(spec -> table.findProcess(spec).isEmpty()).toList();
        stoppedSpecs.forEach(BackgroundProcesses::requireFreePorts);
        ParallelTasks.runAll(stoppedSpecs, CONCURRENT_START_COUNT, BackgroundProcesses::startProcess);
    }

    /** Sends SIGTERM, and SIGKILL to what still runs after a timeout. Returns once all have exited. */
    public static void stopAll(List<ProcessSpec> specs) {
        List<ProcessHandle> processes = findProcesses(specs);
        processes.forEach(ProcessHandle::destroy);
        if (!waitForExit(processes, SHUTDOWN_TIMEOUT)) {
            killAll(specs);
        }
    }

    /** Sends SIGKILL, and returns once all have exited. */
    public static void killAll(List<ProcessSpec> specs) {
        List<ProcessHandle> processes = findProcesses(specs);
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!waitForExit(processes, KILL_TIMEOUT)) {
            throw new CommandException("some of the processes " + processes + " still run after SIGKILL");
        }
    }

    /** Sends the signal {@code signalName}, such as STOP, to the process of {@code spec}, which must run. */
    public static void sendSignal(ProcessSpec spec, String signalName) throws IOException {
        ProcessHandle process = ProcessTable.scanProcesses()
                .findProcess(spec)
                .orElseThrow(() -> new CommandException(spec.name() + " is not running"));
        // The JDK sends only SIGTERM and SIGKILL, and the shell's kill needs no package.
        Process kill = new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid()).start();
        if (kill.onExit().join().exitValue() != 0) {
            throw new IOException("cannot send SIG" + signalName + " to " + spec.name() + ", pid " + process.pid());
        }
    }

    /** Returns a message that says {@code problem} of the process, and quotes the end of its log. */
    public static String describeFailure(String name, String problem, Path logFile) {
        try {
            List<String> lines = new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8)
                    .lines()
                    .toList();
            List<String> excerpt = lines.subList(Math.max(0, lines.size() - LOG_EXCERPT_LINE_COUNT), lines.size());
            return name + " " + problem + ". The end of " + logFile + ":\n" + String.join("\n", excerpt);
        } catch (IOException e) {
            return name + " " + problem + ", and its log is unreadable: " + e;
        }
    }

    private static String describeFailure(ProcessSpec spec, String problem) {
        return describeFailure(spec.name(), problem, spec.logFile());
    }

    private static void requireFreePorts(ProcessSpec spec) {
        for (Address address : spec.listenAddresses()) {
            if (!Polling.waitUntil(PORT_RELEASE_TIMEOUT, () -> Ports.canBind(address))) {
                throw new CommandException(spec.name() + " cannot listen on " + address
                        + ": the port is in use, or the address is not this machine's. Stop the program that uses port "
                        + address.port() + ", or choose other ports with --base-port.");
            }
        }
    }

    private static void startProcess(ProcessSpec spec) {
        Process process = launchDetached(spec);
        boolean isSettled = Polling.waitUntil(
                START_TIMEOUT,
                () -> !process.isAlive() || spec.probeAddresses().stream().allMatch(Ports::acceptsConnections));
        if (!process.isAlive()) {
            throw new CommandException(describeFailure(spec, "exited with code " + process.exitValue()));
        }
        if (!isSettled) {
            throw new CommandException(describeFailure(spec, "did not start in " + START_TIMEOUT.toSeconds() + " s"));
        }
    }

    /** In its own session, the process gets no signal from the caller's terminal, and it holds none of its pipes. */
    private static Process launchDetached(ProcessSpec spec) {
        try {
            Files.createDirectories(spec.logFile().getParent());
            return new ProcessBuilder(Stream.concat(Stream.of("setsid"), spec.command().get().stream())
                            .toList())
                    .redirectInput(new File("/dev/null"))
                    .redirectOutput(
                            ProcessBuilder.Redirect.appendTo(spec.logFile().toFile()))
                    .redirectErrorStream(true)
                    .start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<ProcessHandle> findProcesses(List<ProcessSpec> specs) {
        ProcessTable table = ProcessTable.scanProcesses();
        return specs.stream()
                .flatMap(spec -> table.findProcess(spec).stream())
                .distinct()
                .toList();
    }

    private static boolean waitForExit(List<ProcessHandle> processes, Duration timeout) {
        return Polling.waitUntil(timeout, () -> processes.stream().allMatch(ProcessTable::hasExited));
    }
}
