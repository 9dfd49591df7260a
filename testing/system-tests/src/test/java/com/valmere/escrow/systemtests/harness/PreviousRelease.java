package com.valmere.escrow.systemtests.harness;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The release whose data and peers this build must accept. It is built from the Git history, once for each checkout. */
public final class PreviousRelease {
    private static final String COMMIT = "4a6757b";
    private static final Path HOME = Path.of("target", "release-" + COMMIT).toAbsolutePath();

    private PreviousRelease() {}

    /** Unpacks and builds the release unless it is cached. Skips the test if the history lacks its commit. */
    public static synchronized void buildIfAbsent() throws IOException {
        if (!Files.isDirectory(HOME)) {
            assumeTrue(
                    runScript("git cat-file -e \"$1^{commit}\"", COMMIT).exitCode() == 0,
                    "the Git history lacks commit " + COMMIT + "; run 'git fetch --unshallow'");
            Path temporaryDirectory = Files.createTempDirectory(HOME.getParent(), "release-");
            runScript("git archive " + COMMIT + " | tar -x -C \"$1\"", temporaryDirectory.toString())
                    .requireSuccess();
            Files.move(temporaryDirectory, HOME);
        }
        // The launcher builds its checkout on first use.
        runEscrow("--version").requireSuccess();
    }

    /** Runs the release's {@code bin/escrow}. Each argument is converted to a string. */
    public static CommandResult runEscrow(Object... arguments) {
        return CommandResult.runProcess(
                new ProcessBuilder(Stream.concat(Stream.of(HOME.resolve("bin", "escrow")), Stream.of(arguments))
                        .map(Object::toString)
                        .toList()));
    }

    private static CommandResult runScript(String script, String argument) {
        return CommandResult.runProcess(new ProcessBuilder("bash", "-o", "pipefail", "-c", script, "bash", argument)
                .directory(Distribution.PROJECT_DIRECTORY.toFile()));
    }
}
