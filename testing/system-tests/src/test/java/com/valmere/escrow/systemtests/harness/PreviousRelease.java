package com.valmere.escrow.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A release whose data this build must accept. It is built from the Git history, once for each checkout. */
public enum PreviousRelease {
    VERSION_1("4a6757b"),
    VERSION_2("a404ead3"),
    VERSION_3("148166bd"),
    VERSION_4("dd60e90a");

    /** For all builds, which run one after another beside the other tests. */
    public static final int BUILD_TIMEOUT_MINUTES = 40;

    /** Two Maven processes must not download into one local repository. */
    private static final Object BUILD_LOCK = new Object();

    private static final Set<PreviousRelease> BUILT_RELEASES = ConcurrentHashMap.newKeySet();

    private final String commit;

    PreviousRelease(String commit) {
        this.commit = commit;
    }

    private Path getHome() {
        return Path.of("target", "release-" + commit).toAbsolutePath();
    }

    public Path getLauncher() {
        return getHome().resolve("bin", "escrow");
    }

    /** Returns the directory of the release's jars, and builds them unless they are cached. */
    public Path findLibraryDirectory() throws IOException {
        buildIfAbsent();
        return Path.of(CommandResult.runProcess(
                        new ProcessBuilder(getHome().resolve("bin/build-cache").toString()))
                .requireSuccess()
                .strip());
    }

    /** Returns the value of {@code --old-lib} for this release's data. */
    public Path findMigrationLibrary() throws IOException {
        return (compareTo(VERSION_3) < 0 ? VERSION_3 : this).findLibraryDirectory();
    }

    /** Unpacks and builds the release unless it is cached. Skips the test if the history lacks its commit. */
    public void buildIfAbsent() throws IOException {
        // A test whose release is built must not wait for the builds of the others.
        if (BUILT_RELEASES.contains(this)) {
            return;
        }
        synchronized (BUILD_LOCK) {
            if (!BUILT_RELEASES.contains(this)) {
                buildRelease();
                BUILT_RELEASES.add(this);
            }
        }
    }

    /** Call it before a class's tests, with a {@code Timeout} of {@link #BUILD_TIMEOUT_MINUTES}. The latest is needed most, and comes first. */
    public static void buildAll() throws IOException {
        for (PreviousRelease release : List.of(values()).reversed()) {
            release.buildIfAbsent();
        }
    }

    private void buildRelease() throws IOException {
        if (!Files.isDirectory(getHome())) {
            assumeTrue(
                    runScript("git cat-file -e \"$1^{commit}\"", commit).exitCode() == 0,
                    "the Git history lacks commit " + commit + "; run 'git fetch --unshallow'");
            Path temporaryDirectory = Files.createTempDirectory(getHome().getParent(), "release-");
            runScript("git archive " + commit + " | tar -x -C \"$1\"", temporaryDirectory.toString())
                    .requireSuccess();
            Files.move(temporaryDirectory, getHome());
        }
        // The launcher builds its checkout on first use.
        runEscrow("--version").requireSuccess();
    }

    /** Runs the release's {@code bin/escrow}. Each argument is converted to a string. */
    public CommandResult runEscrow(Object... arguments) {
        return CommandResult.runProcess(new ProcessBuilder(Stream.concat(Stream.of(getLauncher()), Stream.of(arguments))
                .map(Object::toString)
                .toList()));
    }

    private static CommandResult runScript(String script, String argument) {
        return CommandResult.runProcess(new ProcessBuilder("bash", "-o", "pipefail", "-c", script, "bash", argument)
                .directory(Distribution.PROJECT_DIRECTORY.toFile()));
    }
}
