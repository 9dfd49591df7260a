package com.valmere.escrow.cluster.node;

import com.valmere.escrow.cluster.CommandException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipFile;

/** Finds at a node's start what the JVM would report only at first use, which may be hours later and in every node. */
final class StartupChecks {
    /** A runtime built with jlink may lack these. They serve the outbox and Netty. */
    private static final List<String> REQUIRED_MODULES = List.of("java.net.http", "jdk.unsupported");

    private StartupChecks() {}

    /** Runs in the node's process. */
    static void checkRuntime() throws IOException {
        for (String module : REQUIRED_MODULES) {
            if (ModuleLayer.boot().findModule(module).isEmpty()) {
                throw new IOException(
                        "the Java runtime in " + System.getProperty("java.home") + " lacks the module " + module);
            }
        }
        NativeLibraries.loadLibraries();
    }

    /** Runs in the launcher. The JVM silently skips a jar that is missing, truncated or unreadable. */
    static void checkJars(Path libraryDirectory) {
        Path file = libraryDirectory.resolve("classpath.txt");
        try {
            for (String entry : Files.readString(file).strip().split(File.pathSeparator, -1)) {
                file = libraryDirectory.resolve(entry).normalize();
                new ZipFile(file.toFile()).close();
            }
        } catch (IOException e) {
            throw new CommandException("cannot read " + file + " (" + e + "). Unpack the distribution again.", e);
        }
    }
}
