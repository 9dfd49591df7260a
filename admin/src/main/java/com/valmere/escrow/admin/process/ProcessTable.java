package com.valmere.escrow.admin.process;

import com.valmere.escrow.admin.CommandException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A snapshot of this machine's processes, by main class and by each of the configuration files that follow it.
 *
 * <p>There are no pid files: a reused pid has other arguments, a zombie has none, and a process whose launcher was
 * killed is found like any other.
 */
public final class ProcessTable {
    private static final Path PROC = Path.of("/proc");

    private final Map<List<String>, ProcessHandle> processesByIdentity = new HashMap<>();

    private ProcessTable() {}

    public static ProcessTable scanProcesses() {
        if (!Files.isDirectory(PROC)) {
            throw new CommandException("background nodes need Linux, because " + PROC + " identifies them");
        }
        ProcessTable table = new ProcessTable();
        ProcessHandle.allProcesses().forEach(table::addProcess);
        return table;
    }

    public Optional<ProcessHandle> findProcess(ProcessSpec spec) {
        return Optional.ofNullable(processesByIdentity.get(
                List.of(spec.mainClass().getSimpleName(), spec.configFile().toString())));
    }

    /**
     * Returns whether all threads have ended, so that ports and file locks are free. An exiting process loses its
     * arguments before it closes its files, and its main thread may be a zombie before the others have ended.
     */
    static boolean hasExited(ProcessHandle process) {
        try {
            List<String> status =
                    Files.readAllLines(getDirectory(process).resolve("status"), StandardCharsets.ISO_8859_1);
            return !process.isAlive() || status.containsAll(List.of("State:\tZ (zombie)", "Threads:\t1"));
        } catch (IOException _) {
            return true;
        }
    }

    /** {@link ProcessHandle.Info} truncates a command line at 4 KiB, which a class path exceeds. */
    private static List<String> readArguments(ProcessHandle process) {
        try {
            byte[] commandLine = Files.readAllBytes(getDirectory(process).resolve("cmdline"));
            return commandLine.length == 0
                    ? List.of()
                    : List.of(new String(commandLine, Charset.defaultCharset()).split("\0"));
        } catch (IOException _) {
            return List.of();
        }
    }

    private static Path getDirectory(ProcessHandle process) {
        return PROC.resolve(Long.toString(process.pid()));
    }

    /** Omits the class's package, which may differ in the version that an upgrade is about to stop. */
    private void addProcess(ProcessHandle process) {
        List<String> arguments = readArguments(process);
        int classIndex = arguments.size() - 1;
        while (classIndex > 0 && arguments.get(classIndex).startsWith("/")) {
            classIndex--;
        }
        for (String configFile : arguments.subList(classIndex + 1, arguments.size())) {
            String mainClass = arguments.get(classIndex);
            processesByIdentity.put(List.of(mainClass.substring(mainClass.lastIndexOf('.') + 1), configFile), process);
        }
    }
}
