package com.valmere.escrow.systemtests.harness;

import com.valmere.escrow.node.JvmOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The distribution archive of this build. */
public final class Distribution {
    public static final Path PROJECT_DIRECTORY =
            Path.of("../..").toAbsolutePath().normalize();
    public static final String NAME = "escrow-" + System.getProperty("escrow.version");

    private static Path home;

    private Distribution() {}

    /** Returns the unpacked archive, in a temporary directory outside the checkout. */
    public static synchronized Path getHome() {
        if (home == null) {
            home = unpackArchive(PROJECT_DIRECTORY.resolve("cli"), NAME);
        }
        return home;
    }

    /** Returns the unpacked archive that also has the benchmarks. */
    public static Path unpackBenchArchive() {
        return unpackArchive(PROJECT_DIRECTORY.resolve("bench", "commands"), NAME.replace("escrow", "escrow-bench"));
    }

    private static Path unpackArchive(Path module, String name) {
        Path directory = createTemporaryDirectory();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> TestChain.deleteDirectory(directory)));
        Path archive = module.resolve("target", name + ".tar.gz");
        CommandResult.runProcess(new ProcessBuilder("tar", "-xzf", archive.toString(), "-C", directory.toString()))
                .requireSuccess();
        return directory.resolve(name);
    }

    /** Makes the nodes that this JVM starts run from the archive's jars, as the launcher does. */
    public static void selectInstallation() {
        System.setProperty(
                JvmOptions.LIBRARY_DIRECTORY_PROPERTY, getHome().resolve("lib").toString());
    }

    /** Returns a process that runs the archive's {@code bin/escrow}. Each argument is converted to a string. */
    public static ProcessBuilder buildCommand(Object... arguments) {
        ProcessBuilder builder =
                new ProcessBuilder(getHome().resolve("bin", "escrow").toString());
        for (Object argument : arguments) {
            builder.command().add(argument.toString());
        }
        return builder.directory(getHome().toFile());
    }

    /** The space in the name checks the quoting of the scripts. */
    private static Path createTemporaryDirectory() {
        try {
            return Files.createTempDirectory("escrow distribution ").toRealPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Path getArchive() {
        return PROJECT_DIRECTORY.resolve("cli", "target", NAME + ".tar.gz");
    }
}
