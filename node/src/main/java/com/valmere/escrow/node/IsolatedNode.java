package com.valmere.escrow.node;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that has halted a shared process, and so runs in a child process of the next one. A fault that repeats, such as a
 * damaged file or a violated invariant, then stops only its own shard.
 */
public final class IsolatedNode {
    /** Precedes the child's configuration file. */
    static final String CHILD_OPTION = "--child";

    private static final Logger LOGGER = LoggerFactory.getLogger(IsolatedNode.class);
    private static final String MARKER_FILE_NAME = "isolated";
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    private final List<String> command;
    private @Nullable Process child;
    private boolean isShuttingDown;

    /** @param argumentCount the number of this process's arguments after its main class */
    IsolatedNode(Path configFile, int argumentCount) throws IOException {
        // ProcessHandle.Info truncates a command line at 4 KiB, which a class path exceeds.
        List<String> commandLine = List.of(Files.readString(Path.of("/proc/self/cmdline"), Charset.defaultCharset())
                .split("\0"));
        command = new ArrayList<>(commandLine.subList(0, commandLine.size() - argumentCount));
        command.addAll(List.of(CHILD_OPTION, configFile.toString()));
    }

    /** Returns the file whose existence isolates the node at the next start of a shared process, which deletes it. */
    public static Path getMarkerFile(Path configFile) {
        return configFile.resolveSibling(MARKER_FILE_NAME);
    }

    /** In the child, halts when the parent's end of standard input closes, so that no child outlives a killed parent. */
    static void watchParent() {
        Thread.ofPlatform().name("parent-watcher").daemon().start(() -> {
            try {
                System.in.transferTo(OutputStream.nullOutputStream());
            } catch (IOException e) {
                LOGGER.error("cannot read the pipe from the parent process", e);
            }
            Runtime.getRuntime().halt(1);
        });
    }

    /** Starts the child, and restarts it whenever it exits. */
    void start() {
        LOGGER.warn("this node halted the previous process, so it runs in a child process until the next restart");
        Thread.ofPlatform().name("child-supervisor").start(() -> {
            while (runChild()) {
                LockSupport.parkNanos(RESTART_DELAY.toNanos());
            }
        });
    }

    /** Sends SIGTERM, and waits until the child has exited. */
    synchronized void prepareShutdown() {
        isShuttingDown = true;
        if (child != null) {
            // Process.destroy would also close the child's standard input.
            child.toHandle().destroy();
            child.onExit().join();
        }
    }

    /** Returns false once the process is shutting down. */
    private boolean runChild() {
        Process started;
        synchronized (this) {
            if (isShuttingDown) {
                return false;
            }
            try {
                started = new ProcessBuilder(command)
                        .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                        .redirectError(ProcessBuilder.Redirect.INHERIT)
                        .start();
            } catch (IOException e) {
                LOGGER.error("cannot start the child process: {}", e.getMessage());
                return true;
            }
            child = started;
        }
        LOGGER.info(
                "the child process exited with code {}", started.onExit().join().exitValue());
        return true;
    }
}
