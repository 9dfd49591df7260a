package com.valmere.escrow.cluster.node;

import com.valmere.escrow.runtime.NodeId;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a node process, with the JVM options of its role. */
public final class NodeCommandLine {
    private static final List<String> COMMON_OPTIONS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseCompactObjectHeaders",
            // The memory-mapped counters file stalls safepoints while the disk is busy.
            "-XX:-UsePerfData");

    private static final List<String> STORE_OPTIONS =
            List.of("-XX:+UseSerialGC", "-Xms16m", "-Xmn8m", "-Xmx512m", "-XX:CICompilerCount=2");

    private static final List<String> HUB_OPTIONS = List.of(
            "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20", "-XX:ParallelGCThreads=4", "-Xms64m", "-XX:MaxRAMPercentage=50");

    private NodeCommandLine() {}

    /** Returns a command that runs the node of {@code configFile} on this process's JDK and class path. */
    public static List<String> buildCommand(NodeId.Role role, Path configFile) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(COMMON_OPTIONS);
        command.addAll(role == NodeId.Role.STORE ? STORE_OPTIONS : HUB_OPTIONS);
        command.addAll(readUserOptions(role));
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.add(NodeMain.class.getName());
        command.add(configFile.toAbsolutePath().toString());
        return command;
    }

    /** Reads ESCROW_STORE_JAVA_OPTIONS or ESCROW_HUB_JAVA_OPTIONS. They come last, and so override the defaults. */
    private static List<String> readUserOptions(NodeId.Role role) {
        String options = System.getenv()
                .getOrDefault("ESCROW_" + role + "_JAVA_OPTIONS", "")
                .strip();
        return options.isEmpty() ? List.of() : List.of(options.split("\\s+"));
    }
}
